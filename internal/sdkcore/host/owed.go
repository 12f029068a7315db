package host

import (
	"strconv"
	"strings"

	"berth.dev/berth/internal/wire"
)

// Berth repeats an alarm, a step and some hooks for any length of time. Each call of such work names it, as does each call that
// one leads to. Whoever saves a receipt for one keeps that until the work's actor says that it is over: see lasting.go.

// repeatedWork returns the wire.Request.Work of a handler's calls.
func (c *Call) repeatedWork() []byte {
	a := c.actor
	switch {
	case c.Request.Method == AlarmMethod:
		return a.workNamed(a.alarmWork(c.Ringing()))
	case c.submitted != nil && c.submitted.work != "":
		return a.workNamed(c.submitted.work)
	case c.closes():
		return a.workNamed(string(wire.ConnectionPrefix) + c.Event().Connection)
	case c.Hook && c.Request.Method == HookDestroy:
		return a.workNamed(a.destroyWork())
	}
	return c.Request.Work
}

func (a *actor) workNamed(name string) []byte {
	return wire.Marshal(&wire.Work{Key: a.key, Name: []byte(name)})
}

func (a *actor) alarmWork(name string, alarm *wire.Alarm) string {
	_, token := alarm.Setting(a.id)
	return string(wire.AlarmPrefix) + token + "/" + name
}

// destroyWork has the ID, or each later actor of the key could seem to owe it.
func (a *actor) destroyWork() string {
	return wire.ChangedKey + strconv.FormatUint(a.changedIn, 10) + "/" + a.id
}

func (st *Step) work() string { return wire.TaskValueKey(st.run.task.id, wire.TaskStepPrefix+st.Name) }

// answerOwed settles a call of wire.OwedMethod. It runs no hook, and its answer waits for the Save that ended the work.
func (s *Shard) answerOwed(c *Call) {
	var work wire.Work
	switch a := c.actor; {
	case a.lost: // a restore may bring the work back
		s.hold(c, nil, a.lossError())
	case work.UnmarshalVT(c.Request.Body) != nil || len(work.Name) == 0:
		s.hold(c, nil, wire.Errorf(wire.CodeBadRequest, "that names no work"))
	default:
		s.hold(c, strconv.AppendBool(nil, s.stillOwed(a, string(work.Name))), nil)
	}
}

func (s *Shard) stillOwed(a *actor, work string) (owed bool) {
	const idEnd = 1 + wire.IDLength
	switch {
	case work[0] == wire.AlarmPrefix:
		_, name, _ := strings.Cut(work, "/")
		return s.alarms[a][name] != nil && a.alarmWork(name, s.alarms[a][name]) == work
	case work[0] == wire.ConnectionPrefix && a.sockets != nil:
		_, owed = a.sockets.connections.get(work[1:])
		return owed
	case a.tasks == nil || len(work) < idEnd || a.tasks.byID[work[1:idEnd]] == nil:
		return work == a.destroyWork()
	}
	t, step := a.tasks.byID[work[1:idEnd]], new(wire.StepRecord)
	if work[0] == wire.TaskPrefix {
		return t.HookOwed
	}
	saved, _ := t.values.get(work[idEnd:])
	return !t.Ended() && step.UnmarshalVT(saved) == nil && !step.Done
}
