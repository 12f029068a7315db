//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
)

// readLags adds what the TypeScript bridges have logged of their own delays to the record.
func (r *run) readLags() {
	log, _ := os.ReadFile(r.dir + "/bridge.log")
	r.mu.Lock()
	defer r.mu.Unlock()
	bySent := groupBy(r.rec.Attempts, func(a *Attempt) (T, bool) { return a.Sent, a.Node == "sdk" })
	for line := range strings.Lines(string(log)) {
		var sent, from, to, ran, waited T
		if _, err := fmt.Sscanf(line, "lag %d %d %d %d", &from, &to, &ran, &waited); err == nil {
			r.rec.Lags = append(r.rec.Lags, [4]T{from, to, ran, waited})
		} else if _, err := fmt.Sscanf(line, "slow %d %d %d", &sent, &from, &to); err == nil && len(bySent[sent]) == 1 {
			bySent[sent][0].Began, bySent[sent][0].Ended = from, to
		}
	}
}

// lags says where the time of slow requests to the TypeScript client went. It explains a violation, and never excuses one.
// A loop that lags while it runs may be the client's fault. One that lags while it waits for a core is starved.
func (v *verdict) lags() {
	if !v.TypeScript {
		return
	}
	var longest, sum, ran, waited, before, inside T
	for _, lag := range v.Lags {
		longest, sum = max(longest, lag[1]-lag[0]), sum+lag[1]-lag[0]
		ran, waited = ran+lag[2], waited+lag[3]
	}
	for _, a := range v.Attempts {
		if a.Began != 0 {
			before, inside = max(before, a.Began-a.Sent), max(inside, a.Ended-a.Began)
		}
	}
	v.table = append(v.table, fmt.Sprintf("the bridges' event loops lagged %d times, by up to %v and %v in all, in which they ran for %v and waited %v for a core; "+
		"slow requests waited up to %v for the bridge, and up to %v in the client",
		len(v.Lags), longest.Round(ms), sum.Round(ms), ran.Round(ms), waited.Round(ms), before.Round(ms), inside.Round(ms)))
}
