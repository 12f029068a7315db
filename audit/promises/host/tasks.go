//go:build linux

package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

var deeds *os.File

// deed mirrors Deed in ../tasks.go.
type deed struct {
	At                           time.Duration
	What, ID, Key, Host          string
	Gen                          uint64
	Task, Step, StepKey, Outcome string
}

// A job is the input of the audit's task. ../tasks.go says what its order means.
type job struct {
	Order    order
	Kind, ID string
}

// A worker is one run of that task.
type worker struct {
	job
	task *actor.Task[state]
}

func (w worker) log(what, step, key, outcome string) {
	line, _ := json.Marshal(deed{now(), what, w.ID, w.Kind + "/" + w.task.Key(), w.task.Host(), w.task.Generation(), w.task.ID(), step, key, outcome})
	if _, err := deeds.Write(append(line, '\n')); err != nil {
		log.Fatal(err)
	}
}

// work returns each step's result and each transaction's write, in turn.
func work(t *actor.Task[state], j job) (string, error) {
	w := worker{j, t}
	w.log("run", "", "", "")
	var results []string
	for i := range j.Order.Seq {
		if i == j.Order.Seq/2 {
			if err := w.wait(); err != nil {
				return "", err
			}
		}
		name := fmt.Sprint("step ", i)
		token, err := actor.Step(t, name, func(s *actor.StepContext) (string, error) { return w.step(s, name, i) })
		if err != nil {
			return "", err
		}
		w.log("result", name, "", token)
		name = fmt.Sprint("transact ", i)
		head, err := actor.Transact(t, name, func(c *actor.Context, s *state) (string, error) {
			step(j.Kind, c, s, "transact", order{Name: t.ID(), Seq: i}, nil)
			c.EmitTo(t.ID(), fmt.Appendf(nil, `"wrote %s"`, s.Head))
			return s.Head, nil
		})
		if err != nil {
			return "", err
		}
		w.log("result", name, "", head)
		results = append(results, token, head)
	}
	return strings.Join(results, " "), nil
}

// step emits and returns another token in each run, as a model gives other words.
func (w worker) step(s *actor.StepContext, name string, i int) (token string, err error) {
	if w.Order.Fails && i == 1 {
		w.log("step", name, s.Key(), "")
		return "", errors.Join(s.EmitJSON("failing"), errors.New("as ordered"))
	}
	token = rand.Text()[:14]
	w.log("step", name, s.Key(), token)
	if kind, key, _ := strings.Cut(w.Order.Relation, "/"); w.Order.Name == "calls" {
		_, err = s.Call(kind, key, "add", fmt.Appendf(nil, `{"Name":"by %s %s %d"}`, w.ID, w.task.ID(), i))
	}
	for part := 0; part < 3 && err == nil; part++ {
		err = s.EmitJSON(fmt.Sprint(token, " ", part))
		time.Sleep(w.Order.Work / 3)
	}
	return token, err
}

func (w worker) wait() error {
	switch w.Order.Name {
	case "sleeps":
		w.log("sleep", "", "", "")
		if err := w.task.Sleep("sleep", w.Order.In); err != nil {
			return err
		}
		w.log("woke", "", "", "")
	case "listens":
		for _, name := range []string{"event 0", "event 1"} {
			head, err := actor.WaitForEvent[string](w.task, name, "signal", 3*time.Second)
			if err != nil && !errors.Is(err, actor.ErrWaitTimeout) {
				return err
			}
			w.log("result", name, "", head)
		}
	case "parent":
		kind, key, _ := strings.Cut(w.Order.Relation, "/")
		child, err := actor.Step(w.task, "start", func(s *actor.StepContext) (string, error) {
			started, err := actor.CallFromStep[exec](s, kind, key, "start", order{Seq: 2, Work: w.Order.Work})
			return started.Name, err
		})
		if err != nil {
			return err
		}
		result, err := actor.WaitForTask[string](w.task, "child", actor.TaskRef{Actor: kind, Key: key, ID: child}, 0)
		if err != nil {
			return err
		}
		w.log("result", "child", "", child+" "+result)
	}
	return nil
}

// addTasks gives a kind the task, and the methods that start it, cancel it and send it events.
func addTasks(k *actor.Spec[state]) {
	k.Tasks = actor.Tasks[state]{"work": actor.JSONTask(work)}
	k.OnTaskEnd = func(c *actor.Context, s *state, t actor.TaskInfo) error {
		step(k.Name, c, s, "ended", order{Name: t.ID}, func(e *exec) {
			e.Outcome = strings.TrimSpace(fmt.Sprint(t.Status, " ", strings.Trim(string(t.Result), `"`), t.Code, " ", t.Error))
		})
		return nil
	}
	for _, what := range []string{"start", "abort", "signal"} {
		k.Methods[what] = func(c *actor.Context, s *state, body []byte) (reply []byte, err error) {
			var o order
			if json.Unmarshal(body, &o) != nil {
				return nil, actor.ErrBadRequest
			}
			reply = step(k.Name, c, s, what, o, func(e *exec) {
				switch what {
				case "start":
					var task actor.TaskRef
					task, err = actor.StartTask(c, "work", job{o, k.Name, c.ID()})
					e.Name, e.Due = task.ID, o.In
				case "abort":
					e.Outcome = fmt.Sprint(c.CancelTask(o.Name))
				case "signal":
					e.Outcome = fmt.Sprint(c.SendEvent(o.Name, "signal", fmt.Appendf(nil, "%q", e.Head)))
				}
			})
			return reply, err
		}
	}
}

// follow passes on a task's output, as the client reads it, in the form in which a node sends it.
func follow(w http.ResponseWriter, output *client.Output) {
	for e := range output.Events() {
		name := ""
		if e.Reset {
			name = "reset"
		} else if e.Discard != 0 {
			name, e.Data = "retry", fmt.Appendf(nil, `{"step":%q,"discard":%d}`, e.Step, e.Discard)
		}
		fmt.Fprintf(w, "event: %s\nid: %s\nstep: %s\ndata: %s\n\n", name, e.ID, e.Step, e.Data)
		w.(http.Flusher).Flush()
	}
	result, err := output.Result()
	if e, failed := errors.AsType[*client.Error](err); failed {
		fmt.Fprintf(w, "event: problem\ndata: {\"code\":%q,\"retryable\":%t,\"detail\":%q}\n\n", e.Code, e.Retryable, e.Detail)
	} else if err == nil {
		fmt.Fprintf(w, "event: result\ndata: %s\n\n", result)
	}
}
