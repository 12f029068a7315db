package main

import (
	"bytes"
	"errors"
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
