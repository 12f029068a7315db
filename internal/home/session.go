package home

import (
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/health"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/timer"
	"berth.dev/berth/internal/wire"
)

const (
	leaseLength = lead.LongestLease
	// A host that has missed two heartbeats keeps its actors, but gets no more.
	doubtAfter = 1200 * time.Millisecond
)

// session is one host's standing with this shard. Placements name a session, so
// ending it puts all of the host's actors to sleep with a single write.
type session struct {
	number    uint64
	host      wire.Addr
	name      string
	version   uint64
	kinds     []string
	hooked    []string // the kinds that have a hook for being destroyed
	heardAt   time.Duration
	draining  bool
	load      uint64
	full      bool // it is near its memory budget
	roundTrip health.Level
	expiry    timer.Timer
	actors    []*actor // those of Home.awake that are placed on it, in no order
	used      bool     // an actor may have been placed on it, in this term or an earlier one
	trial     trial
	unasked   loadLine

	dismissedAt time.Duration // when a node last disconnected it on an operator's word, or 0
}

func (h *Home) loadSessions() {
	h.t.Scan(lead.Sessions, "", nil, func(key, value []byte) bool {
		var stored wire.Session
		lead.Decode(value, &stored)
		s := h.addSession(lead.ParseNumber(key), &stored)
		s.used = true
		h.t.SendNow(s.host, &wire.Lease{Term: h.t.Number(), Session: s.number})
		return true
	})
}

// addSession assumes that the host has just been given a full lease.
// It leaves out the kinds that the catalog had no room for, since each kind's version goes with every Renew.
func (h *Home) addSession(number uint64, stored *wire.Session) *session {
	s := &session{number: number, host: wire.Addr(stored.Host), name: stored.Name, version: stored.HostVersion, draining: stored.Draining}
	seen := map[string]bool{}
	for _, method := range stored.Methods {
		if kind := wire.KindOf(method); !seen[kind] && h.dir.Lists(kind) {
			s.kinds, seen[kind] = append(s.kinds, kind), true
			h.byKind[kind] = h.byKind[kind].with(s)
		}
		if kind, ok := strings.CutSuffix(method, "/"+wire.MethodDestroy); ok {
			s.hooked = append(s.hooked, kind)
		}
	}
	s.expiry.Fire = func() {
		h.t.Note("declared a host dead")
		h.findSuspects(s)
		h.endSession(s)
		if !s.used { // no call can be waiting for it, and each gateway would search all of its own
			return
		}
		// A frozen host keeps its connections, so the gateways cannot tell that their calls wait in vain.
		for _, node := range h.t.Roster.NodesOf(h.t.DC()) {
			h.t.Send(node, &wire.Answer{Host: uint64(s.host)})
		}
	}
	h.sessions[number], h.byHost[s.host] = s, s
	h.heard(s)
	return s
}

func (h *Home) heard(s *session) {
	s.heardAt = h.t.Now
	h.t.Timers.Set(&s.expiry, h.t.Now+clock.Outlast(leaseLength))
}

// onHeartbeat renews a host's lease. A host that is new, or was declared dead, gets a new session first.
func (h *Home) onHeartbeat(host wire.Addr, m *wire.Heartbeat) {
	s := h.byHost[host]
	if m.Gone {
		if s != nil {
			h.endSession(s)
		}
		return
	}
	if s == nil {
		announced := h.announce(&h.budgetsOfHost(m).sessions, m)
		if !announced {
			return
		}
		h.t.Progress.Sessions++
		h.t.SaveProgress()
		stored := &wire.Session{Host: uint64(host), Name: m.Name, Methods: m.Methods, HostVersion: m.HostVersion}
		s = h.addSession(h.t.Progress.HostBase+uint64(h.t.Progress.Sessions), stored)
		h.t.Put(lead.Sessions, lead.Number(s.number), stored)
		h.noteReturn(host)
	}
	if m.Draining && !s.draining {
		h.noteDraining(s)
	}
	s.load = m.Load
	s.full = m.Full
	s.roundTrip = health.Level{Sustained: time.Duration(m.SustainedRoundTrip), Peak: time.Duration(m.PeakRoundTrip)}
	h.heard(s)
	lease := &wire.Lease{Term: h.t.Number(), Session: s.number, AskedAt: m.AskedAt}
	h.t.Once(lead.Sessions, lead.Number(s.number), func() {
		// The session's expiry was set when the heartbeat came, and the host's clock started before that.
		lease.Duration = int64(h.t.Lease(leaseLength))
		lease.Quotas = h.quotas(s)
		f := h.t.Frame(host, lease)
		f.Lazy = m.Patient
		h.t.Transmit(f)
	})
}

// noteDraining saves that a host is draining. The next leader may hear that its actors have stopped before it hears a
// heartbeat, and must know then that they are being handed over.
func (h *Home) noteDraining(s *session) {
	var stored wire.Session
	h.t.Get(lead.Sessions, lead.Number(s.number), &stored)
	s.draining, stored.Draining = true, true
	h.t.Put(lead.Sessions, lead.Number(s.number), &stored)
}

func (h *Home) endSession(s *session) {
	h.t.Delete(lead.Sessions, lead.Number(s.number))
	h.t.Timers.Stop(&s.expiry)
	delete(h.sessions, s.number)
	delete(h.byHost, s.host)
	for _, kind := range s.kinds {
		h.byKind[kind] = slices.DeleteFunc(h.byKind[kind], func(other *session) bool { return other == s })
		if len(h.byKind[kind]) == 0 {
			delete(h.byKind, kind)
		}
	}
	for _, a := range s.actors {
		delete(h.awake, a.binding.Key)
	}
	s.actors = nil
}
