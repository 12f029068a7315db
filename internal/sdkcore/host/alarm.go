package host

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// AlarmMethod is the method of a call that runs an alarm. No caller can name it.
const AlarmMethod = "$alarm"

// Limits on an actor's alarms. A call that breaks one fails with too_large.
const (
	// MaxAlarms bounds how many it has, and with that the search for the earliest.
	MaxAlarms = 1 << 10
	// MaxAlarmName is in bytes.
	MaxAlarmName = 256
	// MaxAlarmPayload is in bytes.
	MaxAlarmPayload = 16 << 10
)

// Work that fails is put off, for twice as long each time. Two of the longest waits must end before the receipts of its calls do.
const firstBackOff, longestBackOff = time.Second, 4 * time.Minute

// backOff is for work whose turn has just failed. If two actors' work calls the other, both fail at one deadline, and with equal
// waits would meet at every try. So each also waits for some part of the time that its turn took.
func (s *Shard) backOff(a *actor, failures uint32) time.Duration {
	took := min(s.now-cmp.Or(a.work.pace.began, s.now), wire.MaxTimeout)
	share := sha256.Sum256(fmt.Appendf(nil, "%s/%d", a.key, failures))[0]
	return backOff(failures) + (took * time.Duration(share) / 256).Truncate(time.Millisecond)
}

// alarms are by name, and none is ever changed in place. Among writes, nil is a deletion.
type alarms map[string]*wire.Alarm

func (m alarms) compare(a, b string) int {
	return cmp.Or(cmp.Compare(m[a].Due, m[b].Due), cmp.Compare(a, b))
}

// earliest returns nil if there are none.
func (m alarms) earliest() (name string, alarm *wire.Alarm) {
	for other, o := range m {
		if alarm == nil || o.Due < alarm.Due || o.Due == alarm.Due && other < name {
			name, alarm = other, o
		}
	}
	return name, alarm
}

// with lays writes over m, which may be nil.
func (m alarms) with(writes alarms) alarms {
	for name, alarm := range writes {
		if m = m.set(name, alarm); alarm == nil {
			delete(m, name)
		}
	}
	return m
}

func (m alarms) set(name string, alarm *wire.Alarm) alarms {
	if m == nil {
		m = alarms{}
	}
	m[name] = alarm
	return m
}

func alarmSize(name string, alarm *wire.Alarm) int { return entryOverhead + len(name) + alarm.SizeVT() }

// alarmCall is what a call has to do with alarms. Most have nothing.
type alarmCall struct {
	rungAt uint64 // by the home's wall clock, if it is a Ring
	tells  bool   // the Ring is only for the hook for lost state
	name   string
	alarm  *wire.Alarm // that it runs

	writes alarms
	added  int // less those removed
	bytes  int
}

func (c *alarmCall) size() int {
	if c == nil {
		return 0
	}
	return c.bytes
}

// Ringing returns the alarm that a call of AlarmMethod runs, which must not be changed.
func (c *Call) Ringing() (name string, alarm *wire.Alarm) { return c.alarms.name, c.alarms.alarm }

// Alarm returns one of the actor's alarms, which must not be changed, or nil.
func (s *Shard) Alarm(c *Call, name string) *wire.Alarm {
	if c.alarms != nil {
		if alarm, written := c.alarms.writes[name]; written {
			return alarm
		}
	}
	return s.alarmsOf(c)[name]
}

// alarmsOf returns the actor's alarms, without the call's own writes.
func (s *Shard) alarmsOf(c *Call) alarms {
	if c.ended != nil {
		return c.ended.alarms
	}
	return s.alarms[c.actor]
}

// AlarmNames lists the actor's alarms, in the order in which they will run.
func (s *Shard) AlarmNames(c *Call) []string {
	all := maps.Clone(s.alarmsOf(c))
	if c.alarms != nil {
		all = all.with(c.alarms.writes)
	}
	return slices.SortedFunc(maps.Keys(all), all.compare)
}

// SetAlarm sets an alarm, if the call succeeds. The payload must not be changed afterwards.
func (s *Shard) SetAlarm(c *Call, name string, at time.Time, payload []byte) {
	s.writeAlarm(c, name, s.newAlarm(c, at, payload))
}

func (s *Shard) newAlarm(c *Call, at time.Time, payload []byte) *wire.Alarm {
	s.alarmsSet++
	return &wire.Alarm{Due: roundedUp(at), At: roundedUp(at), Payload: payload, Token: fmt.Sprint(c.actor.generation, ".", s.alarmsSet)}
}

func roundedUp(t time.Time) uint64 { return wire.Millis(t.Add(time.Millisecond - 1)) }

// CancelAlarm removes an alarm, if the call succeeds.
func (s *Shard) CancelAlarm(c *Call, name string) {
	if s.Alarm(c, name) != nil {
		s.writeAlarm(c, name, nil)
	}
}

func (s *Shard) writeAlarm(c *Call, name string, alarm *wire.Alarm) {
	if !c.writable() || c.alarms.size() > maxUnsaved && s.Alarm(c, name) == nil {
		return
	}
	if c.alarms == nil {
		c.alarms = new(alarmCall)
	}
	own := c.alarms
	if alarm == nil {
		own.added--
	} else if s.Alarm(c, name) == nil {
		own.added++
	}
	if old, written := own.writes[name]; written {
		own.bytes -= alarmSize(name, old)
	}
	own.writes = own.writes.set(name, alarm)
	switch own.bytes += alarmSize(name, alarm); {
	case len(name) > MaxAlarmName || len(alarm.GetPayload()) > MaxAlarmPayload:
		c.reject(wire.Errorf(wire.CodeTooLarge, "an alarm's name is at most %d bytes, and its payload %d", MaxAlarmName, MaxAlarmPayload))
	case own.added > 0 && len(s.alarms[c.actor])+own.added > c.maxAlarms():
		c.reject(wire.Errorf(wire.CodeTooLarge, "an actor has at most %d alarms", MaxAlarms))
	default:
		c.checkWrites()
	}
}

// maxAlarms leaves hooks room for the alarms of a new deploy. Nothing that could free a place runs before the hook for waking.
func (c *Call) maxAlarms() int {
	if c.Hook {
		return 2 * MaxAlarms
	}
	return MaxAlarms
}

// onRing queues a call that nobody waits for. Whether it runs an alarm, and which, is decided when its turn comes.
func (s *Shard) onRing(m *wire.Ring) {
	a := s.meet(m.Key, m.Id, m.Generation)
	if a == nil {
		return
	}
	if m.StartsSchedules {
		s.startSchedules(a)
	} else if onlyTasks := s.ringTasks(a, m); !onlyTasks && a.phase < stopping && (a.work == nil || a.work.ring == nil) && s.refuse(a) == nil {
		request := &wire.Request{Key: a.key, Id: a.id, Generation: a.generation, Method: AlarmMethod}
		request.KeepReceipt = true // of its calls to other actors, which it may repeat after a long back-off
		c := s.enqueue(a, request, s.now+wire.MaxTimeout)
		c.alarms, a.work.ring = &alarmCall{rungAt: m.Now, tells: m.TellsOfLoss}, c
	}
	if a.work != nil {
		s.advance(a)
	}
}

// pickAlarm readies a Ring's call to run the earliest alarm, if two clocks agree that it is due: one that runs ahead cannot make it early.
// A Ring that tells of a loss runs no alarm, and stays in line only while the hook for lost state is owed.
func (s *Shard) pickAlarm(c *Call) bool {
	own := c.alarms
	if own.tells {
		return c.actor.lost && c.actor.kind.Restores
	}
	own.name, own.alarm = s.alarms[c.actor].earliest()
	if own.alarm == nil || own.alarm.Due > min(own.rungAt, wire.Millis(s.cfg.Wall())) {
		own.alarm = nil
		return c.actor.tasks != nil && c.actor.lost && c.actor.kind.Restores // its tasks wait for that hook too
	}
	c.expires = s.now + wire.MaxTimeout
	own.writes, own.added, own.bytes = alarms{own.name: nil}, -1, alarmSize(own.name, nil)
	return true
}

// putOff is what a call that has failed saves, if it was to run an alarm.
func (s *Shard) putOff(c *Call, err *wire.Error) {
	if c.alarms == nil || c.alarms.alarm == nil {
		return
	}
	name, old := c.Ringing()
	wait := s.backOff(c.actor, old.Failures+1)
	later := &wire.Alarm{Due: wire.Millis(s.cfg.Wall().Add(wait)), At: old.At, Payload: old.Payload, Token: old.Token, Failures: old.Failures + 1}
	later.SetError(err.Detail)
	s.commitAlarms(c.actor, alarms{name: later})
	if later.Failures >= keptFailing {
		s.noteFailing(c.actor.key, true)
	}
}

func (s *Shard) commitAlarms(a *actor, writes alarms) {
	if s.alarms[a] = s.alarms[a].with(writes); len(s.alarms[a]) == 0 {
		delete(s.alarms, a)
	}
	b := &a.work.backlog
	for name, alarm := range writes {
		b.alarms, b.alarmBytes = b.alarms.set(name, alarm), b.alarmBytes+alarmSize(name, alarm)
	}
}

// saveAlarms adds to a Save the backlog's alarms, and with them when the earliest is due.
func (s *Shard) saveAlarms(a *actor, m *wire.Save) {
	writes := a.work.backlog.alarms
	if writes == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(writes)) {
		e := &wire.Entry{Key: append([]byte{wire.AlarmPrefix}, name...), Deleted: writes[name] == nil}
		if !e.Deleted {
			e.Value = wire.Marshal(writes[name])
		}
		m.Entries = append(m.Entries, e)
	}
	if a.tasks != nil {
		a.tasks.noteAlarms()
		return
	}
	due := &wire.Entry{Key: []byte(wire.DueKey), Deleted: true}
	if _, first := s.alarms[a].earliest(); first != nil {
		due.Value, due.Deleted = binary.BigEndian.AppendUint64(nil, first.Due), false
	}
	m.Entries = append(m.Entries, due)
}

func (s *Shard) loadAlarms(a *actor, entries []*wire.Entry) {
	for _, e := range entries {
		if len(e.Key) > 0 && e.Key[0] == wire.AlarmPrefix {
			alarm := new(wire.Alarm)
			assert(alarm.UnmarshalVT(e.Value) == nil, "an alarm reads back as it was saved")
			s.alarms[a] = s.alarms[a].set(string(e.Key[1:]), alarm)
		}
	}
}
