package home

import (
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A call or alarm that kills its host is retried on another, and would kill them all in turn. Many actors share a host, so
// a death alone does not say which was at fault. The home finds out in two steps.
//
//  1. When a host dies, each actor for which it owed an answer becomes a suspect.
//  2. A suspect's next host runs it in a trial: it tells the home first, and runs no other suspect meanwhile (sdkcore/host/trial.go).
//     If that host dies during the trial, the actor is quarantined: it is not woken for a while.
//
// A host that is killed from outside looks just like one that the actor killed. So a quarantine fails calls only as retryable,
// is short at first, and grows only while trial after trial loses its host for good.
//
// Nothing is written until a host has died. Trials are kept only in the leader's memory, so an election in the middle of one
// costs another host, and blames nobody. journal/poison.md has the options that lost.
const (
	// A first quarantine only outlasts every retry of a call (10 s) or of a socket's message (20 s), which began two leases earlier.
	// Each further one lasts four times as long.
	shortQuarantine, longestQuarantine = 18 * time.Second, 24 * time.Hour
	// maxLostHosts is enough for the longest quarantine.
	maxLostHosts = 8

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
	// maxReported bounds the quarantines that one shard shows in the status. Namespaces share it, up to four times as many in all.
	maxReported = 8
)

// suspects is a copy of the table of that name.
type suspects struct {
	byKey     map[string]*wire.Suspect
	shares    limiter.Shares              // of those
	missing   map[wire.Addr]*wire.Suspect // by each of their LostHosts
	streaming map[string]string           // by key: the method of a stream that has run outside its trial, until one of that method finishes
	reported  *[]*wire.Suspect            // replaced and never changed, since other threads read it
	timer     timer.Timer
	sweepAt   time.Duration // the shard's age for which the timer is set, or 0
}

// trial is what a host last said of its trials in this shard.
type trial struct {
	number  uint64
	actor   *actor // nil once it has ended
	method  string
	heardAt time.Duration
	ended   bool
	newest  uint64 // the highest version of host that the actor's kind had then

	longStream bool
}

// quarantineAfter returns how long a quarantine lasts once so many trials in a row have lost their hosts.
func quarantineAfter(hosts int) time.Duration {
	if hosts == 0 {
		return 0
	}
	return min(shortQuarantine<<(2*(hosts-1)), longestQuarantine)
}

func (h *Home) loadSuspects() {
	h.suspects.byKey, h.suspects.timer.Fire = map[string]*wire.Suspect{}, h.sweepSuspects
	h.suspects.missing, h.suspects.streaming = map[wire.Addr]*wire.Suspect{}, map[string]string{}
	h.t.Scan(lead.Suspects, "", nil, func(_, value []byte) bool {
		record := new(wire.Suspect)
		lead.Decode(value, record)
		h.suspects.byKey[record.Key] = record
		h.suspects.shares.Add(wire.NamespaceOf(record.Key), 1)
		for _, host := range record.LostHosts {
			h.suspects.missing[wire.Addr(host)] = record
		}
		return true
	})
	if len(h.suspects.byKey) > 0 {
		h.sweepSuspectsBy(h.t.Age())
	}
}

// Quarantined lists the first few actors that are quarantined, or lately were. It may return nil.
func (h *Home) Quarantined() *[]*wire.Suspect { return h.suspects.reported }

// NoteUnanswered hears that a generation's host owes an answer to a call, an alarm or a request for a hook, or the end of a stream.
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
		h.working.onDismissed(s)
		return
	}
	untried := m.Number == 0 && m.Ended
	if s == nil || !untried && m.Number < s.trial.number || m.Number == s.trial.number && s.trial.ended && !m.Ended {
		return
	}
	if !untried {
		s.trial = trial{number: m.Number, heardAt: h.t.Now, ended: m.Ended, longStream: m.LongStream}
		defer h.t.SendNow(host, m)
	}
	record := h.suspects.byKey[m.Key]
	if record != nil {
		// The host may be a tenant's, so it is believed only about a suspect that it runs.
		a := h.current(host, m.Key, m.Id, m.Generation)
		switch {
		case a == nil:
		case !m.Ended:
			// A slice of the name would keep all of it in memory, and a host can make it as long as a frame.
			s.trial.actor, s.trial.method = a, strings.Clone(methodOf(m))
			s.trial.newest = h.newest(wire.KindOf(record.Key))
		case m.Passed:
			// A stream is not repeated first, as a call is. So its actor's harmless calls would hide how many hosts it has lost.
			if method, ok := h.suspects.streaming[record.Key]; !ok || method == methodOf(m) {
				delete(h.suspects.streaming, record.Key)
				record.Crashes = 0 // only in memory: it just sets how long the actor's next trial may take
			}
			// Only the work that was blamed can clear the actor. Otherwise harmless calls would keep a poison alarm's quarantines short.
			if len(record.LostHosts) > 0 && methodOf(m) == record.Method {
				h.t.Note("cleared an actor that had been quarantined")
				h.forgetLostHosts(record, len(record.LostHosts))
				h.t.Put(lead.Suspects, record.Key, record)
			}
		case untried:
			h.suspects.streaming[record.Key] = strings.Clone(methodOf(m))
			record.Crashes = max(record.Crashes, 1) // a call may have passed its trial first
		}
	}
}

func methodOf(m *wire.Trial) string { return m.Method[:min(len(m.Method), 64)] }

// mayBlame reports whether evidence from the given time, or 0 for none, counts against an actor of a host that has fallen silent.
func (s *session) mayBlame(evidenceAt time.Duration) bool {
	since := s.heardAt - evidenceLife
	dismissed := s.dismissedAt != 0 && s.dismissedAt >= since
	return evidenceAt != 0 && evidenceAt >= since && !dismissed
}

// findSuspects is called when a host is declared dead, before its session ends.
func (h *Home) findSuspects(s *session) {
	if a := s.trial.actor; a != nil && h.awake[a.binding.Key] == a && s.mayBlame(s.trial.heardAt) {
		// A host that had been told to end was most likely killed for taking too long, and the next can hold the trial.
		// That holds only once, since the work itself may be why each host is told to end.
		if s.draining && h.suspects.byKey[a.binding.Key].GetCrashes() <= 1 {
			h.addSuspect(a.binding.Key, a.generation, maxSuspects)
		} else {
			h.quarantine(a, s.trial)
		}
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

// addSuspect counts the death of a generation's host, once. It returns nil if that would take a record beyond its namespace's part of the limit.
func (h *Home) addSuspect(key string, generation uint64, limit int) *wire.Suspect {
	record := h.suspects.byKey[key]
	switch {
	case record == nil && !h.suspects.shares.Admits(wire.NamespaceOf(key), limit):
		return nil
	case record == nil:
		record = &wire.Suspect{Key: key}
		h.suspects.byKey[key] = record
		h.suspects.shares.Add(wire.NamespaceOf(key), 1)
	case record.Generation == generation:
		return record
	}
	h.t.Note("suspected an actor of killing its host")
	// An actor may run while its alarms still have hours to wait, and the record must outlast that.
	record.Generation, record.Expires = generation, max(record.Expires, int64(h.t.Age()+suspectLife))
	record.Crashes++
	h.t.Put(lead.Suspects, key, record)
	h.sweepSuspectsBy(h.t.Age() + sweepSuspectsEvery)
	return record
}

// crashesBefore returns wire.State's Crashes for a generation. After a quarantine, every generation is a suspect until it is cleared.
func (h *Home) crashesBefore(a *actor) uint32 {
	record := h.suspects.byKey[a.binding.Key]
	if record == nil || record.Generation+1 != a.generation && len(record.LostHosts) == 0 {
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
	// A version that ran during the trial is no news of a fix, and must not end the quarantine at once. One that has started since is.
	record.HostVersion = max(a.session.version, t.newest)
	// A long stream never passes its trial, so kills from outside would otherwise lock a harmless one out for ever longer.
	if t.longStream && record.Method != alarmMethod {
		h.forgetLostHosts(record, len(record.LostHosts))
	}
	record.Host, record.Method = a.session.name, t.method
	h.forgetLostHosts(record, max(0, len(record.LostHosts)+1-maxLostHosts))
	record.LostHosts, h.suspects.missing[a.session.host] = append(record.LostHosts, uint64(a.session.host)), record

	alarms := quarantineAfter(len(record.LostHosts))
	calls := alarms
	if t.method == alarmMethod { // nothing speaks against its calls
		calls = shortQuarantine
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

// noteReturn is called when a host with no session speaks, if only to leave. If it was taken for dead during a trial, it was only cut off or paused,
// and no longer counts: the quarantine that it caused ends, and a later one becomes a step shorter.
func (h *Home) noteReturn(host wire.Addr) {
	record := h.suspects.missing[host]
	if record == nil {
		return
	}
	h.t.Note("stopped counting a host that came back")
	delete(h.suspects.missing, host)
	hosts, i := len(record.LostHosts), slices.Index(record.LostHosts, uint64(host))
	record.LostHosts = slices.Delete(record.LostHosts, i, i+1)
	if record.QuarantinedUntil == 0 {
		h.t.Put(lead.Suspects, record.Key, record)
		return
	}
	calls, alarms := quarantineAfter(hosts-1), quarantineAfter(hosts-1)
	if i == hosts-1 {
		calls, alarms = 0, 0
	}
	if record.Method == alarmMethod { // or an alarm that freezes its host for a few seconds would do so without a break
		alarms = max(alarms, shortQuarantine)
	}
	now := h.t.Age()
	served := now - (time.Duration(record.AlarmsWaitUntil) - quarantineAfter(hosts))
	h.setQuarantine(record,
		max(0, min(calls-served, time.Duration(record.QuarantinedUntil)-now)),
		max(0, min(alarms-served, time.Duration(record.AlarmsWaitUntil)-now)))
}

// forgetLostHosts drops the first n of them.
func (h *Home) forgetLostHosts(record *wire.Suspect, n int) {
	for _, host := range record.LostHosts[:n] {
		delete(h.suspects.missing, wire.Addr(host))
	}
	record.LostHosts = slices.Delete(record.LostHosts, 0, n)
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

// skipsDestroyHook reports whether a destroy goes on without the actor's hook, because its host was just lost during that hook's trial.
func (h *Home) skipsDestroyHook(key string) bool {
	record := h.lastQuarantine(key)
	return h.t.Age() < time.Duration(record.GetQuarantinedUntil()) && record.Method == wire.MethodDestroy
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
	// A destroy must neither wait for hours nor skip a hook that has done no harm. So the hook gets a trial of its own.
	if c := h.changes[key]; c != nil && c.Op == wire.Op_DESTROY && c.stage == stopping {
		return nil
	}
	err := wire.Errorf(wire.CodeUnavailable, "the actor is quarantined for another %v: %s; "+
		"to end that sooner, deploy a fix under a higher host version, or reschedule the actor", left.Round(time.Second), record.Reason())
	err.Quarantined = true
	return err
}

// endQuarantine leaves the actor a suspect. If it is not mended, it then costs one more host and not two.
func (h *Home) endQuarantine(key string) (ended bool) {
	record := h.suspects.byKey[key]
	if record.GetQuarantinedUntil() == 0 {
		return false
	}
	record.QuarantinedUntil, record.AlarmsWaitUntil, record.Expires = 0, 0, int64(h.t.Age()+suspectLife)
	h.t.Put(lead.Suspects, key, record)
	h.sweepSuspectsBy(h.t.Age())
	return true
}

func (h *Home) forgetSuspect(key string) {
	record := h.suspects.byKey[key]
	if record == nil {
		return
	}
	h.forgetLostHosts(record, len(record.LostHosts))
	delete(h.suspects.byKey, key)
	delete(h.suspects.streaming, key)
	h.suspects.shares.Add(wire.NamespaceOf(key), -1)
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
	var shown limiter.Shares
	for _, key := range slices.Sorted(maps.Keys(h.suspects.byKey)) {
		record := h.suspects.byKey[key]
		switch {
		case now >= time.Duration(record.Expires):
			h.forgetSuspect(key)
			h.t.FlushIfFull()
		case h.lastQuarantine(key) != nil && shown.Admits(wire.NamespaceOf(key), maxReported) && len(reported) < 4*maxReported:
			shown.Add(wire.NamespaceOf(key), 1)
			reported = append(reported, record.CloneVT())
			next = now + time.Second // a deploy may end it with no other event
		}
	}
	h.suspects.reported, h.suspects.sweepAt = &reported, 0
	if len(h.suspects.byKey) > 0 {
		h.sweepSuspectsBy(next)
	}
}
