package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// listedKeys is how many keys a report tells of.
const listedKeys = 12

// LateCalls shows whether the calls that failed or were held up were a few actors', a datacenter's, or everyone's.
type LateCalls struct {
	// Seconds has only those in which some ended.
	Seconds []*LateSecond `json:"seconds"`
	// Keys are those with the most.
	Keys []*LateKey `json:"keys"`
}

// LateSecond counts those that ended in one second.
type LateSecond struct {
	AtS int `json:"at_s"`
	// Outcomes counts them by their error. Those that succeeded are under "held_up".
	Outcomes map[string]int `json:"outcomes"`
	Keys     int            `json:"keys"`
	// These are by datacenter. Only a call that succeeded has a home.
	Origins map[check.DC]int `json:"origins"`
	Homes   map[check.DC]int `json:"homes,omitempty"`
}

// LateKey counts those of one key.
type LateKey struct {
	// Key is its number, and Name how its name in the cluster ends.
	Key      check.Key      `json:"key"`
	Name     string         `json:"name"`
	Outcomes map[string]int `json:"outcomes"`
	// When the first was sent, and when the last ended.
	FromS  float64 `json:"from_s"`
	UntilS float64 `json:"until_s"`
	// Homes counts those that succeeded.
	Homes map[check.DC]int `json:"homes,omitempty"`
}

func isLate(o outcome) bool { return o.failure != check.OK || o.wait-o.floor > heldUp }

type lateCall struct {
	check.Op // a copy, since the walk reuses its records
	failure  check.Code
}

type lateCalls []lateCall

// add takes any call.
func (l *lateCalls) add(record *check.Op, o outcome) {
	if isLate(o) {
		*l = append(*l, lateCall{*record, o.failure})
	}
}

func (c lateCall) countIn(outcomes map[string]int, homes map[check.DC]int) {
	if c.failure != check.OK {
		outcomes[c.failure.String()]++
		return
	}
	outcomes["held_up"]++
	homes[c.Home]++
}

// close returns nil if no call was late.
func (l lateCalls) close() *LateCalls {
	if len(l) == 0 {
		return nil
	}
	slices.SortFunc(l, func(a, b lateCall) int { return cmp.Compare(a.Answered, b.Answered) })
	return &LateCalls{l.bySecond(), l.byKey()}
}

func (l lateCalls) bySecond() (seconds []*LateSecond) {
	var s *LateSecond
	keys := map[check.Key]bool{}
	for _, c := range l {
		if at := int(c.Answered / time.Second); s == nil || s.AtS != at {
			s = &LateSecond{AtS: at, Outcomes: map[string]int{}, Origins: map[check.DC]int{}, Homes: map[check.DC]int{}}
			seconds, keys = append(seconds, s), map[check.Key]bool{}
		}
		c.countIn(s.Outcomes, s.Homes)
		keys[c.Key] = true
		s.Origins[c.Origin]++
		s.Keys = len(keys)
	}
	return seconds
}

func (l lateCalls) byKey() (listed []*LateKey) {
	calls := map[check.Key]int{}
	for _, c := range l {
		calls[c.Key]++
	}
	most := slices.SortedFunc(maps.Keys(calls), func(a, b check.Key) int { return cmp.Or(calls[b]-calls[a], cmp.Compare(a, b)) })
	for _, key := range most[:min(len(most), listedKeys)] {
		k := &LateKey{Key: key, Name: string(workload.Key(key).AppendName(nil)), Outcomes: map[string]int{}, Homes: map[check.DC]int{}, FromS: check.Forever.Seconds()}
		for _, c := range l {
			if c.Key == key {
				c.countIn(k.Outcomes, k.Homes)
				k.FromS, k.UntilS = min(k.FromS, c.Sent.Seconds()), c.Answered.Seconds()
			}
		}
		listed = append(listed, k)
	}
	return listed
}
