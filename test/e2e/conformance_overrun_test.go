package e2e

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"berth.dev/berth/internal/node/status"
)

func (h *probeHost) logs(text string) {
	h.Helper()
	h.until(h.name+" logs "+text, func() bool { return strings.Contains(h.output(), text) })
}

// Handlers that never return cost only their own calls, and the host's log and the status name their actor.
func tellHang(s *story) {
	s.call("k", "add", "", "1")
	s.until("ten handlers hang", func() bool {
		s.try("k", "hang", "", "Berth-Timeout-Ms", "300")
		return s.first.said("hanging") >= 10
	})
	s.call("k", "add", "", "2")
	s.first.logs("have not returned")
	s.until("the status names the actor", func() bool {
		return slices.ContainsFunc(s.status(s.dc).Problems, func(p status.Problem) bool {
			return strings.Contains(p.Summary, `given up on, of "default/`+s.kind+`/k"`)
		})
	})
}

// A handler that outlives its generation still sees its actor, and not an empty one.
func tellLinger(s *story) {
	s.call("k", "add", "", "1")
	s.call("k", "put", `{"a": "x"}`, "")
	s.until("a handler lingers", func() bool {
		s.try("k", "linger", "", "Berth-Timeout-Ms", "300")
		return s.first.said("holding") > 0
	})
	generation := s.call("k", "nap", "", "").generation()
	s.first.await("slept")
	s.until("the generation has ended", func() bool { return s.call("k", "get", "", "").generation() > generation })
	s.first.signal(syscall.SIGUSR2)
	s.first.await("sees 1 a=1;")
}

// A host stands still in the middle of a handler, for longer than its kind's limit.
func tellBlink(s *story) {
	s.first.stop()
	h := s.host(s.next, s.dc, "PROBE_CALL_TIMEOUT_MS=1000", "BERTH_HOST_LEASE=3s")
	s.serves(h, s.dc, "k")
	read, pauses := s.begin("k", "block", strconv.Quote(h.name)), 0
	s.until("the call is answered", func() bool {
		if h.said("holding") > pauses { // on a busy machine the call may be repeated
			pauses++
			h.signal(syscall.SIGSTOP)
			_, err := h.input.Write([]byte{0}) // so that the handler needs no more time once its host goes on
			s.must(err)
			time.Sleep(1100 * time.Millisecond)
		}
		if pauses > 0 {
			h.signal(syscall.SIGCONT) // each time, since the Go probe also stops itself, and may be late in that
		}
		return len(read) > 0
	})
	s.expect(<-read, "")
}

// A host does not start with a limit that no request lasts long enough for.
func tellLimit(s *story) {
	h := s.host(s.next, s.dc, "PROBE_CALL_TIMEOUT_MS=10001")
	h.logs("and the most is 10")
	if h.ended() == nil {
		s.Error("the host ended without an error")
	}
}
