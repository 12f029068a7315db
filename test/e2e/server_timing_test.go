package e2e

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// serverTiming returns the milliseconds of each part of an answer's Server-Timing.
func (s *story) serverTiming(a answer) map[string]float64 {
	s.Helper()
	parts := map[string]float64{}
	for metric := range strings.SplitSeq(a.Header.Get("Server-Timing"), ", ") {
		name, text, _ := strings.Cut(metric, ";dur=")
		ms, err := strconv.ParseFloat(text, 64)
		s.must(err)
		parts[name] = ms
	}
	if sum := parts["gateway"] + parts["network"] + parts["queue"] + parts["handler"] + parts["save"]; math.Abs(sum-parts["total"]) > 1e-6 {
		s.Errorf("the parts of %v do not make up the total", parts)
	}
	return parts
}

// A caller sees its handler's time, the wait for its Save, and the way to an actor abroad.
func tellTiming(s *story) {
	s.call("k", "add", "", "1")
	began := time.Now()
	write := s.serverTiming(s.call("k", "pause", "200", ""))
	if took := time.Since(began); write["handler"] < 195 || write["save"] == 0 || write["total"] > float64(took.Milliseconds()+1) {
		s.Errorf("a write with a handler of 200 ms took %v, and says %v", took, write)
	}

	abroad := *s
	abroad.dc = apNortheast
	var read map[string]float64
	s.until("a call from abroad is answered", func() bool {
		a := abroad.try("k", "get", "")
		read = s.serverTiming(a)
		return a.Code == ""
	})
	if read["network"] < 100 || read["handler"] == 0 {
		s.Errorf("a read from across an ocean says %v", read)
	}
}
