package e2e

import (
	"fmt"
	"time"
)

// withLazyKeys replaces the story's first host with one whose kind is lazy.
func (s *story) withLazyKeys(env ...string) {
	if s.first != nil {
		s.first.stop()
	}
	s.env = append([]string{"PROBE_LAZY=1", "BERTH_HOST_CACHE=1MiB"}, env...)
	s.first = s.host(s.firstLanguage, s.dc)
	s.serves(s.first, s.dc, "k")
}

// fillLazily gives the actor k 3 MB in 3,000 keys, whose marks are 1, 2 and 3.
func (s *story) fillLazily() {
	for i := range 3 {
		s.call("k", "fill", fmt.Sprintf(`{"from": %d, "keys": 1000, "bytes": 1000, "mark": %d}`, 1000*i, i+1), "1000")
	}
}

// tellLazy reads and overwrites more keys than the cache holds, in both languages and after a move.
func tellLazy(s *story) {
	s.withLazyKeys()
	s.fillLazily()
	s.call("k", "sum", "{}", `"3000 6000 00002999"`)
	second := s.second()
	s.first.kill()
	s.expectFrom(second, s.call("k", "mark", `{"from": 1500}`, "2"))
	s.call("k", "mark", `{"from": 3000}`, "-1")
	s.call("k", "sum", `{"reverse": true, "keys": 1001}`, `"1001 3002 00001999"`)
	s.call("k", "fill", `{"from": 100, "keys": 800}`, "800")
	s.call("k", "fill", `{"from": 50, "keys": 1, "bytes": 1500000, "mark": 101}`, "1")
	s.call("k", "fill", `{"from": 3000, "keys": 60, "bytes": 100000, "mark": 10}`, "60")
	s.refusesAsTooLarge(`{"from": 0, "keys": 1, "bytes": 2097153}`)
	s.serves(s.host(s.firstLanguage, euWest), euWest, "k")
	s.change("POST", "k/move", `{"home": "eu-west"}`)
	s.call("k", "sum", `{"reverse": true}`, `"2260 5900 00000000"`)
}

// lazyAcrossTheUpgrade starts a lazy kind at version 1. What it returns goes on once the upgrade has finished.
func (w *oldWorld) lazyAcrossTheUpgrade(languages []language) (afterwards func()) {
	s := &story{world: w.world, kind: "lazy", dc: usEast, firstLanguage: languages[1], next: languages[0]}
	s.withLazyKeys()
	s.fillLazily()
	const large = `{"from": 0, "keys": 3000, "bytes": 1000, "mark": 4}`
	s.refusesAsTooLarge(large)
	s.change("POST", "k/reschedule", "")
	s.call("k", "sum", `{"reverse": true}`, `"3000 6000 00000000"`)
	return func() {
		s.call("k", "sum", "{}", `"3000 6000 00002999"`)
		s.change("POST", "k/reschedule", "")
		s.call("k", "mark", `{"from": 0}`, "1")
		// The handler is given up on, and must not answer for a key that it could not read.
		nodes := s.processes("node", usEast)
		answer := s.begin("k", "mark", `{"from": 2500, "after": 300}`)
		s.first.await("marking")
		s.each(s.Pause, nodes...)
		time.Sleep(600 * time.Millisecond)
		s.each(s.Resume, nodes...)
		s.expect(<-answer, "3")
		s.call("k", "fill", large, "3000")
		s.call("k", "sum", "{}", `"3000 12000 00002999"`)
	}
}

func (s *story) refusesAsTooLarge(fill string) {
	if a := <-s.begin("k", "fill", fill); a.Code != "too_large" {
		s.Fatalf("%s got %d %s", fill, a.Status, a.Body)
	}
}
