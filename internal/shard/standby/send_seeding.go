package standby

import "berth.dev/berth/internal/shard/lead"

// A seeding may take longer than any one term. So its progress is saved, as a watermark that holds only for the keys before
// seeded_until. That has a record of its own, since an earlier release would take it for the whole namespace's.
func (ns *namespace) seedingKey() string { return ns.name + "/seeding" }

// resumeSeeding goes on from the key that an earlier term had reached, and reports whether there is one.
func (s *sender) resumeSeeding(ns *namespace) bool {
	saved, since := s.savedWatermark(ns, ns.seedingKey())
	if saved == nil {
		return false
	}
	s.beginScan(ns)
	ns.scan.from, ns.seeded = saved.SeededUntil, int64(saved.SeededKeys)
	ns.miss(since) // the earlier keys may have changed since
	return true
}

// saveSeeding saves the first key that the standby may lack altogether, and the moment up to which it has those before that.
func (s *sender) saveSeeding(ns *namespace) {
	sc := ns.scan
	if sc == nil || sc.since.beat != 0 || s.dir.MayRegainActors() { // those may have any key
		return
	}
	until, complete := string(sc.from), ns.stale.earliest(s.now())
	if len(sc.found) > 0 {
		until = sc.found[0].key
	}
	if sc.withheld != nil {
		until = min(until, string(sc.withheld))
	}
	if ns.missed {
		complete = earlier(complete, ns.missedAt)
	}
	for _, a := range s.main.all {
		switch {
		case a.namespace != ns || a.caughtUp():
		case a.oldest.beat == 0 || s.Withheld(a.binding):
			until = min(until, a.binding.Key[len(ns.name)+1:])
		default:
			complete = earlier(complete, a.oldest)
		}
	}
	if until != "" && complete.beat != 0 {
		w := s.watermark(ns, complete)
		w.SeededUntil, w.SeededKeys = []byte(until), uint64(max(0, ns.seeded-int64(len(sc.found)+s.main.backlog.checking)))
		s.t.Put(lead.Watermarks, ns.seedingKey(), w)
	}
}
