package sidecar

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"

	"berth.dev/berth/actor/actortest"
)

// ServeKit runs the actors of the process that has started this one on an [actortest.Host], until that process hangs up.
// The tests are then in the same process as the handlers, and can patch what those use.
func ServeKit(ctx context.Context) error {
	descriptor, err := strconv.Atoi(os.Getenv(descriptorVariable))
	if err != nil {
		return errors.New("this command is only for berth.testing, in the Python package")
	}
	conn, err := connOf(descriptor)
	if err != nil {
		return err
	}
	defer conn.Close()
	orders := newInbox[*request]()
	p, err := greet(conn, orders.put)
	if err != nil {
		newLink(conn).send(notice{Op: "stop", Error: problemOf(err)})
		return err
	}
	go orders.each(p.ended, (&kit{program: p}).serve)
	select {
	case <-ctx.Done():
	case <-p.ended:
	}
	return nil
}

// kit carries out a test's orders, one at a time. Kind and Key name the actor, and Of a connection or a backup.
type kit struct {
	*program
	host    *actortest.Host
	conns   []*actortest.Conn
	backups []actortest.Backup
}

func (k *kit) serve(r *request) {
	defer func() {
		if cause := recover(); cause != nil { // which is how actortest refuses what a test gets wrong
			k.link.answer(r, nil, &problem{Code: "misuse", Detail: fmt.Sprint(cause)})
		}
	}()
	value, parts, err := k.carryOut(r)
	k.link.answer(r, value, err, parts...)
}

func (k *kit) carryOut(r *request) (value any, parts [][]byte, err error) {
	switch r.Op {
	case "start":
		k.host = actortest.NewHost(k.kinds...)
	case "finish":
		k.host.Close()
	case "now":
		value = k.host.Now().UnixMilli()
	case "advance":
		k.awaitLate()
		k.host.Advance(r.duration())
	case "subject":
		k.host.SetSubject(r.Name)
	case "send":
		err = k.conns[r.Of].Send(messageOf(r))
	case "close":
		k.conns[r.Of].Close(int(r.Number), r.Name)
	case "received":
		k.awaitLate()
		texts := []bool{}
		for _, m := range k.conns[r.Of].Received() {
			texts, parts = append(texts, m.Text), append(parts, m.Data)
		}
		value = texts
	case "closed":
		if code, reason, closed := k.conns[r.Of].Closed(); closed {
			value = []any{code, reason}
		}
	default:
		return k.act(k.host.Actor(r.Kind, r.Key), r)
	}
	return value, parts, err
}

// awaitLate returns once all that the program has sent late so far has reached the host.
func (k *kit) awaitLate() {
	done := make(chan struct{})
	k.late.queue.put(func() { close(done) })
	<-done
}

func (k *kit) act(a *actortest.Actor, r *request) (value any, parts [][]byte, err error) {
	switch r.Op {
	case "call":
		reply, err := a.Call(r.Name, r.part(0))
		return nil, [][]byte{reply}, err
	case "stream": // the result comes last
		reply, err := a.Stream(r.Name, r.part(0), func(part []byte) bool {
			parts = append(parts, part)
			return int64(len(parts)) != r.Number
		})
		return nil, append(parts, reply), err
	case "connect":
		query, _ := url.ParseQuery(r.Name) // the kit has encoded it
		conn, err := a.Connect(query)
		if err != nil {
			return nil, nil, err
		}
		k.conns = append(k.conns, conn)
		value = []any{len(k.conns) - 1, conn.ID()}

	case "describe":
		value = object{"id": a.ID(), "generation": a.Generation(), "awake": a.Awake()}
	case "state":
		parts = [][]byte{actortest.State[json.RawMessage](a)}
	case "scan":
		for key, value := range a.Scan(r.Name) {
			parts = append(parts, []byte(key), value)
		}
	case "alarms":
		value, parts = describeAlarms(a.Alarms())
	case "task":
		if info, ok := a.Task(r.ID); ok {
			value, parts = describeTask(info), [][]byte{info.Result}
		}
	case "output":
		for _, event := range a.Output(r.ID) {
			parts = append(parts, []byte(event))
		}

	case "sleep":
		a.Sleep()
	case "crash":
		a.Crash()
	case "fail_over":
		a.FailOver()
	case "lose_state":
		a.LoseState()
	case "destroy":
		a.Destroy()
	case "backup":
		k.backups = append(k.backups, a.Backup())
		value = len(k.backups) - 1
	case "roll_back":
		a.RollBack(k.backups[r.Of])
	case "restore":
		value = a.Restore(k.backups[r.Of])
	default:
		err = errUnknown(r)
	}
	return value, parts, err
}
