package sidecar

import (
	"context"
	"slices"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actorsql"
	"berth.dev/berth/internal/sdkcore/foreign"
)

// stateless is the typed state of every kind in Go. The program has the real one.
type stateless = actor.NoState

// kindSpec is a kind as the program describes it. Its fields are those of [actor.Spec], with times in seconds.
type kindSpec struct {
	Name, Namespace       string
	Methods, Tasks, Hooks []string
	// Schedules has each one's interval, or 0 if the program works out its times.
	Schedules  map[string]float64
	Migrations []string

	TaskTries                                                                    int
	KeepTasks, SleepAfter, CallTimeout, StreamTimeout, StreamIdle, FollowCallers float64

	ResumeTasksAfterLoss, Lazy, Replicated, AutoFailover, BoundSockets bool
}

// kind runs the functions of one of the program's kinds.
type kind struct {
	*program
	name         string // with its namespace
	database     *actorsql.DB
	takesSockets bool
}

func (p *program) define(s kindSpec) actor.Kind {
	has := func(hook string) bool { return slices.Contains(s.Hooks, hook) }
	k := &kind{p, s.Namespace + "/" + s.Name, actorsql.New(s.Migrations...), has("on_connect") || has("on_message") || has("on_close")}
	spec := actor.Spec[stateless]{
		Name: s.Name, Namespace: s.Namespace,
		Methods: actor.Methods[stateless]{}, Tasks: actor.Tasks[stateless]{}, Schedules: actor.Schedules[stateless]{},
		TaskTries: s.TaskTries, KeepTasks: duration(s.KeepTasks), ResumeTasksAfterLoss: s.ResumeTasksAfterLoss,
		SleepAfter: duration(s.SleepAfter), CallTimeout: duration(s.CallTimeout),
		StreamTimeout: duration(s.StreamTimeout), StreamIdle: duration(s.StreamIdle),
		Lazy: s.Lazy, AutoFailover: s.AutoFailover, BoundSockets: s.BoundSockets, FollowCallers: duration(s.FollowCallers),
	}
	if s.Replicated {
		spec.Durability = actor.Replicated
	}
	for _, name := range s.Methods {
		spec.Methods[name] = func(c *actor.Context, _ *stateless, body []byte) ([]byte, error) {
			return k.handle(c, job{Role: "method", Name: name}, body)
		}
	}
	for _, name := range s.Tasks {
		spec.Tasks[name] = func(t *actor.Task[stateless], input []byte) ([]byte, error) { return k.runTask(t, name, input) }
	}
	for name, seconds := range s.Schedules {
		spec.Schedules[name] = k.schedule(name, duration(seconds))
	}
	for _, hook := range s.Hooks {
		k.addHook(&spec, hook)
	}
	return spec
}

func (k *kind) addHook(spec *actor.Spec[stateless], name string) {
	run := func(c *actor.Context, details any, input []byte) error {
		_, err := k.handle(c, job{Role: name, Details: details}, input)
		return err
	}
	plain := func(c *actor.Context, _ *stateless) error { return run(c, nil, nil) }
	switch name {
	case "on_wake":
		spec.OnWake = plain
	case "on_sleep":
		spec.OnSleep = plain
	case "on_destroy":
		spec.OnDestroy = plain
	case "on_state_lost":
		spec.OnStateLost = func(c *actor.Context, _ *stateless) error {
			asOf, older := c.StateAsOf()
			_, fromBackup := c.BackupTime()
			return run(c, object{"older": older, "as_of": asOf.UnixMilli(), "from_backup": fromBackup}, nil)
		}
	case "on_alarm":
		spec.OnAlarm = func(c *actor.Context, _ *stateless, a actor.Alarm) error { return run(c, describeAlarm(a), a.Payload) }
	case "on_task_end":
		spec.OnTaskEnd = func(c *actor.Context, _ *stateless, t actor.TaskInfo) error { return run(c, describeTask(t), t.Result) }
	case "on_connect":
		spec.OnConnect = func(c *actor.Context, _ *stateless, conn actor.Conn, r actor.ConnectRequest) error {
			return run(c, object{"id": conn.ID(), "query": r.Query.Encode(), "datacenter": r.Datacenter}, nil)
		}
	case "on_message":
		spec.OnMessage = func(c *actor.Context, _ *stateless, conn actor.Conn, m actor.Message) error {
			return run(c, object{"id": conn.ID(), "text": m.Text}, m.Data)
		}
	case "on_close":
		spec.OnClose = func(c *actor.Context, _ *stateless, conn actor.Conn, code int, reason string) error {
			return run(c, object{"id": conn.ID(), "code": code, "reason": reason}, nil)
		}
	}
}

func (k *kind) schedule(name string, every time.Duration) actor.Schedule[stateless] {
	next := actor.Every(every)
	if every == 0 {
		next = func(after time.Time) time.Time { return k.askNextRun(name, after) }
	}
	return actor.Schedule[stateless]{Next: next, Run: func(c *actor.Context, _ *stateless, at time.Time) error {
		// The run may wait in the child until the next is due too, and would then be followed by that at once.
		starting := func() error { return foreign.TurnOf(c).SetNextRun(name, next, at) }
		_, err := k.handle(c, job{Role: "schedule", Name: name, Details: at.UnixMilli(), starting: starting}, nil)
		return err
	}}
}

func (k *kind) askNextRun(schedule string, after time.Time) time.Time {
	s := k.open(nil)
	defer k.scopes.remove(s.number)
	what := &job{Role: "next", Kind: k.name, Name: schedule, Details: after.UnixMilli()}
	switch done := k.run(context.Background(), s, what, nil, func(*request) {}); {
	case done.Error != nil:
		return after // which the host refuses, so that the schedule is tried again and does not end
	case done.Number == 0:
		return time.Time{}
	default:
		return time.UnixMilli(done.Number)
	}
}

func describeAlarm(a actor.Alarm) object {
	return object{"name": a.Name, "at": a.At.UnixMilli(), "failures": a.Failures}
}

// describeAlarms returns their payloads as parts.
func describeAlarms(alarms []actor.Alarm) (described []object, parts [][]byte) {
	for _, a := range alarms {
		described, parts = append(described, describeAlarm(a)), append(parts, a.Payload)
	}
	return described, parts
}

func describeTask(t actor.TaskInfo) actor.TaskInfo {
	t.Result = nil // which travels as a part
	return t
}
