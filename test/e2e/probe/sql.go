package main

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"syscall"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actorsql"
)

var database = actorsql.New()

type sqlOrder struct {
	Statements []string
	Mark       int    // if it is not 0, it replaces the key "mark"
	Then       string // "fail" or "die"
	Host       string // the only one that dies
}

// runSQL answers the mark that it has replaced, if any, and then each statement's rows, or "error".
func runSQL(c *actor.Context, _ *actor.NoState, o sqlOrder) (answers []any, _ error) {
	if o.Mark != 0 {
		old, _ := c.Get("mark")
		c.Put("mark", []byte(strconv.Itoa(o.Mark)))
		answers = append(answers, string(old))
	}
	for _, sql := range o.Statements {
		if result, err := database.Exec(c, sql); err != nil {
			answers = append(answers, "error")
		} else {
			answers = append(answers, result.Rows)
		}
	}
	switch {
	case o.Then == "fail":
		return nil, errors.New("as ordered")
	case o.Then == "die" && o.Host == c.Host():
		_ = syscall.Kill(syscall.Getpid(), syscall.SIGKILL)
		select {}
	}
	return answers, nil
}

func exportSQL(c *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
	var file bytes.Buffer
	err := database.Export(c, &file)
	return file.Bytes(), err
}

// sqlKind notes each of its hooks in the table hooks.
func sqlKind() actor.Kind {
	type stateless = actor.NoState
	ran := func(c *actor.Context, hook string) error {
		_, err := database.Exec(c, "insert into hooks values (?)", hook)
		return err
	}
	return actor.Spec[stateless]{
		Name: os.Args[1], Lazy: true, Durability: durability(), AutoFailover: failsOver(),
		Methods: actor.Methods[stateless]{
			"get": func(*actor.Context, *stateless, []byte) ([]byte, error) { return nil, nil },
			"sql": actor.JSON(runSQL),
			"later": actor.JSON(func(c *actor.Context, _ *stateless, _ none) (actor.TaskRef, error) {
				c.SetAlarm("now", c.Now(), nil)
				return actor.StartTask(c, "note", 0)
			}),
		},
		Tasks: actor.Tasks[stateless]{"note": actor.JSONTask(func(t *actor.Task[stateless], _ int) (int, error) {
			return actor.Transact(t, "note", func(c *actor.Context, _ *stateless) (int, error) { return 0, ran(c, "task") })
		})},
		OnTaskEnd: func(c *actor.Context, _ *stateless, _ actor.TaskInfo) error { return ran(c, "end") },
		OnAlarm:   func(c *actor.Context, _ *stateless, _ actor.Alarm) error { return ran(c, "alarm") },
		OnConnect: func(c *actor.Context, _ *stateless, _ actor.Conn, _ actor.ConnectRequest) error {
			return ran(c, "open")
		},
		OnMessage:   func(c *actor.Context, _ *stateless, _ actor.Conn, _ actor.Message) error { return ran(c, "message") },
		OnClose:     func(c *actor.Context, _ *stateless, _ actor.Conn, _ int, _ string) error { return ran(c, "close") },
		OnStateLost: func(*actor.Context, *stateless) error { return nil },
	}
}
