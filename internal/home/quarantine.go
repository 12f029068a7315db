package home

import (
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/timer"
	"berth.dev/berth/internal/wire"
)

// A call or alarm that kills its host is retried on another, and would kill them all in turn. Many actors share a host, so
// a death alone does not say which was at fault. The home finds out in two steps.
//
//  1. When a host dies, each actor for which it owed an answer becomes a suspect.
//  2. A suspect's next host runs it in a trial: it tells the home first, and runs no other suspect meanwhile (host/trial.go).
//     If that host dies during the trial, the actor is quarantined: it is not woken for a while.
//
// Nothing is written until a host has died. Trials are kept only in the leader's memory, so an election in the middle of one
// costs another host, and blames nobody. journal/poison.md has the options that lost.
const (
	// Work that has killed two hosts is given up for this long. Each further quarantine lasts four times as long.
	longQuarantine, longestQuarantine = time.Hour, 24 * time.Hour
	// A first quarantine is short if chance could well explain the death: see quarantine and noteReturn. It is then only long
	// enough to outlast every retry of a call (10 s) or of a socket's message (20 s), which began two leases earlier.
	// Nobody waits for an alarm, so one that was on trial is put off for longer.
	shortQuarantine, shortAlarmQuarantine = 18 * time.Second, 40 * time.Second
	// A host that dies this soon after a trial began is unlikely to have died of anything else.
	promptDeath = time.Second
	// Once a handler has returned, a trial may go on only because its Save is slow to commit, as when disks are full.
	promptDeathAfterSave = 50 * time.Millisecond

	alarmMethod = "$alarm"

	// A suspect is forgotten this long after its last crash or quarantine.
	suspectLife = 10 * time.Minute
	// Evidence counts against an actor only if it is at most this much older than the dead host's last heartbeat.
	// Hosts repeat a Trial more often, so a trial whose end was lost cannot be blamed for a much later death.
	evidenceLife = time.Second

	sweepSuspectsEvery = time.Minute
	// maxSuspects bounds a shard's records. Quarantines may take as many again, so that mere suspects cannot crowd them out.
	maxSuspects = 8 << 10
	// maxSuspectBytes bounds the batch that records a host's death. An actor that is left out becomes a suspect when
	// its call or alarm is repeated: see NoteUnanswered.
	maxSuspectBytes = 4 << 20
	// maxReported bounds the quarantines that one shard shows in the status.
	maxReported = 8
)

// suspects is a copy of the table of that name.
type suspects struct {
	byKey    map[string]*wire.Suspect
	missing  map[wire.Addr]*wire.Suspect // by their MissingHost
	reported *[]*wire.Suspect            // replaced and never changed, since other threads read it
	timer    timer.Timer
	sweepAt  time.Duration // the shard's age for which the timer is set, or 0
}

// trial is what a host last said of its trials in this shard.
type trial struct {
	number  uint64
	actor   *actor // nil once it has ended
	method  string
	beganAt time.Duration
	heardAt time.Duration
	ended   bool
	saved   bool // its actor has sent a Save meanwhile
}

// lasted reports whether the host outlived the start of the trial by so long that chance could well explain its death.
func (t trial) lasted() bool {
	lived := t.heardAt - t.beganAt
	return lived > promptDeath || t.saved && lived > promptDeathAfterSave
}

func (h *Home) loadSuspects() {
	h.suspects.byKey, h.suspects.timer.Fire = map[string]*wire.Suspect{}, h.sweepSuspects
	h.suspects.missing = map[wire.Addr]*wire.Suspect{}
	h.t.Scan(lead.Suspects, "", nil, func(_, value []byte) bool {
		record := new(wire.Suspect)
		lead.Decode(value, record)
		h.suspects.byKey[record.Key] = record
		if record.MissingHost != 0 {
			h.suspects.missing[wire.Addr(record.MissingHost)] = record
		}
		return true
	})
	if len(h.suspects.byKey) > 0 {
		h.sweepSuspectsBy(h.t.Age())
	}
}

// Quarantined lists the first few actors that are quarantined, or lately were. It may return nil.
func (h *Home) Quarantined() *[]*wire.Suspect { return h.suspects.reported }

// NoteUnanswered hears that a generation's host owes an answer to a call, an alarm or a request for a hook.
// That is usual for a slow handler, and so writes nothing unless the host has been declared dead.
func (h *Home) NoteUnanswered(b *wire.Binding, generation uint64) {
	a, _ := h.placement(b)
	if a != nil {
		if a.generation == generation {
			a.unansweredAt = h.t.Now
		}
		return
	}
	var p wire.Placement
	h.t.Get(lead.Placements, b.Key, &p)
	if p.Generation == generation && p.Session != 0 { // a generation that stopped in good order names no session
		h.addSuspect(b.Key, generation, maxSuspects)
	}
}

func (h *Home) onTrial(host wire.Addr, m *wire.Trial) {
	s := h.byHost[host]
	if s != nil && m.Dismissed {
		s.dismissedAt = h.t.Now
		return
	}
	if s == nil || m.Number < s.trial.number || m.Number == s.trial.number && s.trial.ended && !m.Ended {
		return
	}
	beganAt, saved := h.t.Now, false
	if m.Number == s.trial.number {
		beganAt, saved = s.trial.beganAt, s.trial.saved
	}
	s.trial = trial{number: m.Number, beganAt: beganAt, heardAt: h.t.Now, ended: m.Ended, saved: saved}
	record := h.suspects.byKey[m.Key]
	if record != nil {
		// The host may be a tenant's, so it is believed only about a suspect that it runs.
		a := h.current(host, m.Key, m.Id, m.Generation)
		switch {
		case a == nil:
		case !m.Ended:
			// A slice of the name would keep all of it in memory, and a host can make it as long as a frame.
			s.trial.actor, s.trial.method = a, strings.Clone(m.Method[:min(len(m.Method), 64)])
		case m.Passed:
			record.Crashes = 0 // only in memory: it just sets how long the actor's next trial may take
		}
	}
	h.t.SendNow(host, m)
}

// mayBlame reports whether evidence from the given time, or 0 for none, counts against an actor of a host that has fallen silent.
func (s *session) mayBlame(evidenceAt time.Duration) bool {
	since := s.heardAt - evidenceLife
	dismissed := s.dismissedAt != 0 && s.dismissedAt >= since
	return evidenceAt != 0 && evidenceAt >= since && !dismissed
}

// findSuspects is called when a host is declared dead, before its session ends.
func (h *Home) findSuspects(s *session) {
	if a := s.trial.actor; a != nil && h.awake[a.binding.Key] == a && s.mayBlame(s.trial.heardAt) {
		h.quarantine(a, s.trial)
	}
	var keys []string
	for _, a := range s.actors {
		if s.mayBlame(a.unansweredAt) {
			keys = append(keys, a.binding.Key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys[:min(len(keys), maxSuspects)] {
		if h.t.Unproposed() >= maxSuspectBytes {
			break
		}
		h.addSuspect(key, h.awake[key].generation, maxSuspects)
	}
}

// addSuspect counts the death of a generation's host, once. It returns nil if that would take a record beyond the limit.
func (h *Home) addSuspect(key string, generation uint64, limit int) *wire.Suspect {
	record := h.suspects.byKey[key]
	switch {
	case record == nil && len(h.suspects.byKey) >= limit:
		return nil
	case record == nil:
		record = &wire.Suspect{Key: key}
		h.suspects.byKey[key] = record
	case record.Generation == generation:
		return record
	}
	h.t.Note("suspected an actor of killing its host")
	record.Generation, record.Expires = generation, int64(h.t.Age()+suspectLife)
	record.Crashes++
	h.t.Put(lead.Suspects, key, record)
	h.sweepSuspectsBy(h.t.Age() + sweepSuspectsEvery)
	return record
}

// crashesBefore returns wire.State's Crashes for a generation. After a quarantine, every generation is a suspect for a while.
func (h *Home) crashesBefore(a *actor) uint32 {
	record := h.suspects.byKey[a.binding.Key]
	if record == nil || record.Generation+1 != a.generation && record.Quarantines == 0 {
		return 0
	}
	return max(1, record.Crashes)
}

func (h *Home) quarantine(a *actor, t trial) {
	record := h.addSuspect(a.binding.Key, a.generation, 2*maxSuspects)
	if record == nil {
		return
	}
	h.t.Note("quarantined an actor")
	// A version that is already running is no news of a fix, and must not end the quarantine at once.
	record.HostVersion = max(a.session.version, h.newest(wire.KindOf(record.Key)))
	record.Host, record.Method = a.session.name, t.method
	record.Quarantines++
	h.stopAwaitingHost(record)

	long := min(longQuarantine<<(2*min(record.Quarantines-1, 8)), longestQuarantine)
	calls, alarms := long, long
	switch {
	case record.Quarantines > 1: // a third death is no coincidence
	case t.method != alarmMethod && t.lasted():
		// A slow handler is likely to be running whenever its host is killed, for whatever reason.
		calls, alarms = shortQuarantine, shortQuarantine
	default:
		record.MissingHost, h.suspects.missing[a.session.host] = uint64(a.session.host), record
		if t.method == alarmMethod { // nothing speaks against its calls
			calls = shortQuarantine
		}
	}
	h.setQuarantine(record, calls, alarms)
}

// setQuarantine saves how much longer an actor's calls and alarms must wait.
func (h *Home) setQuarantine(record *wire.Suspect, calls, alarms time.Duration) {
	now := h.t.Age()
	record.QuarantinedUntil, record.AlarmsWaitUntil, record.Expires = int64(now+calls), int64(now+alarms), int64(now+alarms+suspectLife)
	record.QuarantinedUntilUnixMs = wire.Millis(h.t.Wall().Add(alarms))
	h.t.Put(lead.Suspects, record.Key, record)
	h.sweepSuspectsBy(now)
}

// noteReturn is called when a host gets a session. If it was taken for dead during a trial, it was only cut off or paused.
// A fault in the network must not lock an actor out for long, so that quarantine becomes a short one.
func (h *Home) noteReturn(host wire.Addr) {
	record := h.suspects.missing[host]
	if record == nil {
		return
	}
	h.stopAwaitingHost(record)
	served := h.t.Age() - (time.Duration(record.AlarmsWaitUntil) - longQuarantine)
	alarms := shortQuarantine
	if record.Method == alarmMethod {
		alarms = shortAlarmQuarantine
	}
	h.setQuarantine(record, max(0, shortQuarantine-served), max(0, alarms-served))
}

func (h *Home) stopAwaitingHost(record *wire.Suspect) {
	delete(h.suspects.missing, wire.Addr(record.MissingHost))
	record.MissingHost = 0
}

// lastQuarantine returns an actor's record if it has been quarantined, unless an operator or a deploy has ended that.
// The quarantine's time may be up.
func (h *Home) lastQuarantine(key string) *wire.Suspect {
	record := h.suspects.byKey[key]
	if record.GetQuarantinedUntil() == 0 || h.newest(wire.KindOf(key)) > record.HostVersion {
		return nil
	}
	return record
}

// alarmsWait reports whether an actor must not be rung, even if it may be woken.
func (h *Home) alarmsWait(key string) bool {
	return h.t.Age() < time.Duration(h.lastQuarantine(key).GetAlarmsWaitUntil())
}

// skipsDestroyHook reports whether a destroy goes on without the actor's hook: that hook was on trial, or the wait would be long.
func (h *Home) skipsDestroyHook(key string) bool {
	record := h.lastQuarantine(key)
	left := time.Duration(record.GetQuarantinedUntil()) - h.t.Age()
	return left > shortQuarantine || left > 0 && record.Method == wire.MethodDestroy
}

// checkQuarantine returns an error if an actor may not wake. If a deploy has ended its quarantine, it is sent to the new version.
func (h *Home) checkQuarantine(key string, last *past) *wire.Error {
	if h.suspects.byKey[key].GetQuarantinedUntil() == 0 {
		return nil
	}
	record := h.lastQuarantine(key)
	if record == nil {
		last.handedTo = max(last.handedTo, h.newest(wire.KindOf(key)))
		h.endQuarantine(key)
		return nil
	}
	left := time.Duration(record.QuarantinedUntil) - h.t.Age()
	if left <= 0 {
		return nil
	}
	err := wire.Errorf(wire.CodeQuarantined, "the actor is quarantined for another %v: %s; "+
		"to end that sooner, deploy a fix under a higher host version, or reschedule the actor", left.Round(time.Second), record.Reason())
	if record.Quarantines == 1 { // the actor may yet be innocent, and a call to such a one fails only as retryable
		err.Code, err.Quarantined = wire.CodeUnavailable, true
	}
	return err
}

// endQuarantine leaves the actor a suspect. If it is not mended, it then costs one more host and not two.
func (h *Home) endQuarantine(key string) {
	record := h.suspects.byKey[key]
	if record.GetQuarantinedUntil() == 0 {
		return
	}
	h.stopAwaitingHost(record)
	record.QuarantinedUntil, record.AlarmsWaitUntil, record.Expires = 0, 0, int64(h.t.Age()+suspectLife)
	h.t.Put(lead.Suspects, key, record)
	h.sweepSuspectsBy(h.t.Age())
}

func (h *Home) forgetSuspect(key string) {
	record := h.suspects.byKey[key]
	if record == nil {
		return
	}
	h.stopAwaitingHost(record)
	delete(h.suspects.byKey, key)
	h.t.Delete(lead.Suspects, key)
	if record.QuarantinedUntil != 0 {
		h.sweepSuspectsBy(h.t.Age())
	}
}

// sweepSuspectsBy has the next sweep come no later than an age of the shard.
func (h *Home) sweepSuspectsBy(age time.Duration) {
	if k := &h.suspects; k.sweepAt == 0 || age < k.sweepAt {
		k.sweepAt = age
		h.t.Timers.Set(&k.timer, h.t.Now+age-h.t.Age())
	}
}

// sweepSuspects deletes the records that have expired, and lists the quarantines for the status.
func (h *Home) sweepSuspects() {
	now := h.t.Age()
	next := now + sweepSuspectsEvery
	var reported []*wire.Suspect
	for _, key := range slices.Sorted(maps.Keys(h.suspects.byKey)) {
		record := h.suspects.byKey[key]
		switch {
		case now >= time.Duration(record.Expires):
			h.forgetSuspect(key)
			h.t.FlushIfFull()
		case h.lastQuarantine(key) != nil && len(reported) < maxReported:
			reported = append(reported, record.CloneVT())
			next = now + time.Second // a deploy may end it with no other event
		}
	}
	h.suspects.reported, h.suspects.sweepAt = &reported, 0
	if len(h.suspects.byKey) > 0 {
		h.sweepSuspectsBy(next)
	}
}
