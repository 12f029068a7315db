package sim

import (
	"fmt"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// alarmSeeds is the bit of a seed that adds alarms, and wrong wall clocks, to its run. Other seeds keep their course.
const alarmSeeds = 1 << 40

// The counter notes each alarm that it sets in a key of its own, and removes the note when it cancels or runs it.
// The checks compare what runs with those notes, and so know nothing of how hosts and homes keep alarms:
//
//   - An alarm runs only while its note stands, in the current generation, and never before its time.
//   - One that has failed runs again only after its back-off.
//   - Once the faults have healed, every note that a home has committed goes, cut off or not, unless it is far off.
const (
	notePrefix = "t"
	farOff     = time.Hour
	// A clock that counts as right may be this far behind.
	rightWithin = 50 * time.Millisecond
)

var (
	alarmNames = []string{"", "x", "y"}
	genesis    = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

// alarms is a run's record of them.
type alarms struct {
	on         bool
	hostsWrong bool // it is the hosts' wall clocks that go wrong, and not the nodes'
	settings   []*setting
	runs       int
}

// setting is one alarm, as one execution set it. Its number is the payload, and the note.
type setting struct {
	at       time.Duration
	far      bool
	failures uint32          // before its hook succeeds
	ranAt    []time.Duration // first, by how often it had failed
}

func (p *process) wall() time.Time { return genesis.Add(p.w.now + p.wallError) }

func (w *world) offerAlarms() {
	if w.alarms.on {
		w.alarms.hostsWrong = w.oneIn(3)
		w.stepClocks()
	}
}

// stepClocks sets wall clocks for as long as the turmoil lasts.
func (w *world) stepClocks() {
	if !w.turmoil {
		return
	}
	p := pick(w, pick(w, w.datacenters...).processes()...)
	switch host := p.addr.IsHost(); {
	case host != w.alarms.hostsWrong:
		p.wallError = -w.upTo(rightWithin)
	case host: // whose back-offs last as long as they are wrong by
		p.wallError = pick[time.Duration](w, -1, 1) * w.upTo(4*time.Second)
	default:
		p.wallError = pick[time.Duration](w, -1, 1) * w.upTo(pick(w, 4*time.Second, 10_000*time.Hour))
	}
	p.logf("has a wall clock that is wrong by %v", p.wallError)
	w.after(w.upTo(500*time.Millisecond), w.stepClocks)
}

func (w *world) mendClocks() {
	for _, dc := range w.datacenters {
		for _, p := range dc.processes() {
			p.wallError = 0
		}
	}
}

// useAlarms is what a handler that writes does besides.
func (w *world) useAlarms(shard *hosting.Shard, c *hosting.Call) {
	if !w.alarms.on {
		return
	}
	for _, name := range alarmNames {
		if note, _ := c.Get(notePrefix + name); string(note) != string(shard.Alarm(c, name).GetPayload()) {
			w.failf("torn alarm: %s has %q as {%v}, and noted %x", c.Request.Id, name, shard.Alarm(c, name), note)
		}
	}
	switch name := pick(w, alarmNames...); w.IntN(4) {
	case 0:
		shard.CancelAlarm(c, name)
		c.Delete(notePrefix + name)
	case 1, 2:
		w.setAlarm(shard, c, name)
	}
}

func (w *world) setAlarm(shard *hosting.Shard, c *hosting.Call, name string) {
	s := &setting{at: w.now + w.spread(8*time.Second) - pick(w, 0, 0, 0, 5*time.Second), failures: pick[uint32](w, 0, 0, 0, 1, 2)}
	if s.far = w.oneIn(10); s.far {
		s.at += farOff
	}
	number := order.AppendUint32(nil, uint32(len(w.alarms.settings)))
	w.alarms.settings = append(w.alarms.settings, s)
	shard.SetAlarm(c, name, genesis.Add(s.at), number)
	c.Put(notePrefix+name, number)
}

// runAlarm is the hook. It writes even if it then fails.
func (h *host) runAlarm(shard *hosting.Shard, c *hosting.Call) (takes time.Duration, err *wire.Error) {
	w := h.w
	name, alarm := c.Ringing()
	w.alarms.runs++
	h.logf("runs the alarm %q of %s: {%v}", name, c.Request.Id, alarm)
	if note, _ := c.Get(notePrefix + name); string(note) != string(alarm.Payload) {
		w.failf("unwanted alarm: %s runs %q, which was cancelled or replaced, or has run", c.Request.Id, name)
	}
	s := w.alarms.settings[order.Uint32(alarm.Payload)]
	w.inspectAlarm(c.Request.Id, s, alarm.Failures)
	c.Delete(notePrefix + name)
	if w.turmoil && w.oneIn(3) {
		w.setAlarm(shard, c, pick(w, name, pick(w, alarmNames...)))
	}
	if alarm.Failures < s.failures {
		err = wire.Errorf(wire.CodeActorError, "as asked")
	}
	if w.turmoil && w.oneIn(15) { // before its writes are saved
		w.after(1, func() { w.strike(pick(w, w.plan.faults...), h.process) })
	}
	if w.turmoil && w.oneIn(20) {
		return w.spread(slowestHandler), err
	}
	return w.spread(5 * time.Millisecond), err
}

func (w *world) inspectAlarm(id string, s *setting, failures uint32) {
	if w.now < s.at {
		w.failf("early alarm: %s runs one that was set for %v", id, s.at)
	}
	for int(failures) > len(s.ranAt) {
		if w.lazy == nil || len(w.lazy.hooksGivenUp[id]) == 0 {
			w.failf("false failure: %s counts %d of an alarm that has run %d times", id, failures, len(s.ranAt))
		}
		givenUp := w.lazy.hooksGivenUp[id]
		s.ranAt, w.lazy.hooksGivenUp[id] = append(s.ranAt, givenUp[0]), givenUp[1:]
	}
	if int(failures) == len(s.ranAt) {
		s.ranAt = append(s.ranAt, w.now)
	} else {
		w.note("sim: an alarm ran again because its save was lost")
	}
	if failures > 0 && !w.alarms.hostsWrong {
		w.note("sim: an alarm ran again after a failure")
		if backOff := time.Second << (failures - 1); w.now < s.ranAt[failures-1]+backOff-rightWithin-time.Millisecond {
			w.failf("no back-off: %s runs an alarm that failed at %v", id, s.ranAt[failures-1])
		}
	}
}

// awaitAlarms requires that the given datacenters run the alarms of their actors, with no call to wake them.
func (w *world) awaitAlarms(homes []*datacenter) {
	w.await(2*recoveryTime, "lost alarm", func() string {
		for _, dc := range homes {
			for _, k := range w.keys {
				if name, owed := w.owedAlarm(dc, k); owed {
					return fmt.Sprintf("%s has not run %q of %s", dc.name, name, k.name)
				}
			}
		}
		return ""
	})
}

func (w *world) owedAlarm(dc *datacenter, k *key) (name string, owed bool) {
	if !w.alarms.on || !dc.serves(k) || w.recoveryIsCutOff(k) || w.kindMayWait(k) {
		return "", false
	}
	data := dc.groups[k.shard].data
	b := data.binding(k.name)
	if data.older(statePrefix(b)) && !w.plan.restores {
		return "", false // with no hook, it runs nothing on restored state
	}
	if data.leftByLoss(statePrefix(b)) && data.binding("/hold").GetHolds() {
		return "", false // an operator holds it for a restore
	}
	for _, name := range alarmNames {
		note, ok := data.handlersValue(string(lead.States)+b.Id+lead.Number(b.Generation), notePrefix+name)
		if ok && !w.alarms.settings[order.Uint32(note)].far {
			return name, true
		}
	}
	return "", false
}
