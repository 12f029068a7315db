package sim

import (
	"time"

	"berth.dev/berth/internal/sdkcore/attempt"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Sentries are workers with a schedule, which are created, moved and destroyed, but never called. Each run notes in the state
// when it was due, and the next is compared with that note:
//
//   - No run is early, or is due no later than one that has taken effect.
//   - Runs that were missed become one, and a run that was on time is followed one interval after it was due.
//   - Once the faults have healed, every sentry's schedule goes on, even if a host that lacks it has let it lapse.
const (
	sentryKind = namespace + "/sentry"
	// scheduleSeeds is the bit of a seed that gives it sentries, and workers too.
	scheduleSeeds = 1 << 33

	roundEvery = 700 * time.Millisecond
	roundAlarm = hosting.SchedulePrefix + "round"
	roundNote  = "round"
)

type schedules struct {
	on      bool
	leftOut bool // of the program of the hosts that start now
}

var (
	sentries = []string{sentryKind + "/s0", sentryKind + "/s1", sentryKind + "/s2"}
	rounds   = hosting.Schedule{Name: "round", Next: func(after time.Time) time.Time { return after.Add(roundEvery) }}
)

func (w *world) sentryKind() *hosting.Kind {
	kind := w.counterKind()
	kind.Lazy = false
	kind.Name, kind.Restores, kind.Schedules, kind.Wakes = sentryKind, true, !w.schedules.leftOut, !w.schedules.leftOut
	return kind
}

func (w *world) offerSentries() {
	if !w.turmoil {
		return
	}
	w.after(w.upTo(2*time.Second), w.offerSentries)
	dc := pick(w, w.datacenters...)
	if dc.loss != nil {
		return
	}
	intent := attempt.Intent{Op: pick(w, wire.Op_GET_OR_CREATE, wire.Op_GET_OR_CREATE, wire.Op_MOVE, wire.Op_RESCHEDULE, wire.Op_DESTROY), Key: pick(w, sentries...)}
	answered := func(*wire.Reply) {}
	switch intent.Op {
	case wire.Op_MOVE:
		intent.Home = pick(w, w.datacenters...).name
	case wire.Op_GET_OR_CREATE:
		answered = w.want(intent.Key, dc)
	}
	dc.client.seek(intent, func(reply *wire.Reply, _ bool) { answered(reply) })
}

// runSentry does what package actor does for a kind with a schedule, or for one without.
func (h *host) runSentry(c *hosting.Call, shard *hosting.Shard) {
	w := h.w
	w.workers.ids[c.Request.Id] = true
	var err *wire.Error
	switch c.Request.Method {
	case hosting.HookRestore:
		c.Put(counterKey, result{count: uint32(w.Uint64())}.encode())
	case hosting.HookWake:
		if next, _ := rounds.OnWake(h.wall(), shard.Alarm(c, roundAlarm)); next != nil {
			shard.SetSchedule(c, rounds.Name, next)
		}
	default:
		if name, alarm := c.Ringing(); name == roundAlarm && c.Kind().Schedules {
			h.runRound(c, shard, time.UnixMilli(int64(alarm.At)))
		} else if name == roundAlarm {
			w.note("sim: a schedule lapsed")
		}
		if w.turmoil && w.oneIn(12) {
			err = wire.Errorf(wire.CodeActorError, "as asked")
		}
	}
	h.after(w.spread(5*time.Millisecond), func() { shard.Finish(h.clock(), c, nil, err) })
}

func (h *host) runRound(c *hosting.Call, shard *hosting.Shard, due time.Time) {
	w, now := h.w, h.wall()
	next, _ := rounds.OnRun(now, due)
	last, again := c.Get(roundNote)
	switch {
	case due.After(genesis.Add(w.now)):
		w.failf("early run: the schedule of %s was due at %v", c.Request.Id, due.Sub(genesis))
	case again && order.Uint64(last) >= wire.Millis(due):
		w.failf("ran twice: the schedule of %s has already had its run of %v", c.Request.Id, due.Sub(genesis))
	case !next.At.After(now):
		w.failf("burst: the schedule of %s goes on to a run that it has missed", c.Request.Id)
	case now.Sub(due) >= roundEvery:
		w.note("sim: a schedule missed a run")
	case next.At.Sub(due) != roundEvery:
		w.failf("drift: the schedule of %s goes on after %v", c.Request.Id, next.At.Sub(due))
	}
	c.Put(roundNote, order.AppendUint64(nil, wire.Millis(due)))
	shard.SetSchedule(c, rounds.Name, next)
}

// dismissSentries requires a further run of each, before and after a deploy, and leaves them to be destroyed with the agents.
func (w *world) dismissSentries(alive []*datacenter) {
	w.awaitRounds(alive)
	if dc := pick(w, alive...); len(dc.hosts) > 1 {
		replace := func(hosts []*host, leftOut bool) {
			w.schedules.leftOut = leftOut
			for _, h := range hosts {
				h.kill()
				h.restart()
			}
			w.runFor(5 * time.Second)
		}
		replace(dc.hosts[1:], true)
		replace(dc.hosts[:1], false) // which sends its sentries to the others
		replace(dc.hosts[1:], false)
		w.awaitRounds(alive)
	}
	w.agents.keys = append(w.agents.keys, sentries...)
}

func (w *world) awaitRounds(alive []*datacenter) {
	since := wire.Millis(genesis.Add(w.now))
	w.await(3*recoveryTime+w.now, "lost schedule", func() string {
		for _, dc := range alive {
			for _, name := range sentries {
				if k := w.workerKey(name); dc.serves(k) && dc.groups[k.shard].data.owesRound(name, since) {
					return dc.name + " has not run that of " + name
				}
			}
		}
		return ""
	})
	w.agents.keys = append(w.agents.keys, sentries...)
}

// owesRound leaves out a sentry that a loss has left with no alarm, while its backup may yet be restored.
func (d *disk) owesRound(key string, since uint64) bool {
	b := d.binding(key)
	prefix := string(lead.States) + statePrefix(b)
	note := recordOf[wire.Restoration](d, lead.States, statePrefix(b)+wire.RestorationKey)
	awaitsBackup := d.blank(statePrefix(b)) || note.GetPartial() || note.GetAsOf() != 0 && !d.binding("/hold").Releases(note.LostLives)
	if _, due := d.Get([]byte(prefix + wire.DueKey)); !due && (b.StateLost || b.HomeLife < d.progress().IntactSince) && awaitsBackup {
		return false
	}
	last, ran := d.Get([]byte(prefix + string(wire.UserPrefix) + roundNote))
	return !ran || order.Uint64(last) < since
}
