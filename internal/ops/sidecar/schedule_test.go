package sidecar

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"testing"
	"time"

	"berth.dev/berth/actor/actortest"
)

// The test is the child. It can keep a run waiting for long after the host has given that its turn, and the runs that were missed
// meanwhile must not follow. So the next time is worked out again when the child says that the run starts.
func TestAScheduleIsAskedAgainAsItsRunStartsInTheChild(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	child := newLink(theirs)
	say := func(r request, parts ...[]byte) {
		header, _ := json.Marshal(r) // it has only plain fields
		frame := appendPart(nil, header)
		for _, part := range parts {
			frame = appendPart(frame, part)
		}
		_, _ = theirs.Write(appendPart(nil, frame)) // a failure shows in the next read
	}
	go say(request{Op: "hello", Number: protocol}, []byte(`[{"Name": "k", "Namespace": "default", "Methods": ["get"], "Schedules": {"s": 0}}]`))
	p, err := greet(ours, func(*request) {})
	if err != nil {
		t.Fatal(err)
	}
	runs := make(chan time.Time, 100)
	go func() {
		var running uint64
		for waited := time.Duration(0); ; {
			switch header, what := readNotice(child); {
			case header.Op == "":
				return
			case what.Role == "next":
				say(request{Op: "done", Scope: header.Scope, Number: int64(what.Details.(float64)) + (time.Minute + waited).Milliseconds()})
			case what.Role == "schedule":
				runs <- time.UnixMilli(int64(what.Details.(float64)))
				if running, waited = header.Scope, time.Hour; what.StartBy < 0 {
					say(request{Op: "lease", Scope: running, Ask: 1})
					continue
				}
				fallthrough
			case header.Op == "answer":
				waited = 0
				say(request{Op: "done", Scope: running})
			case header.Op == "run":
				say(request{Op: "done", Scope: header.Scope})
			}
		}
	}()
	host := actortest.NewHost(p.kinds...)
	defer host.Close()
	if _, err := host.Actor("k", "a").Call("get", nil); err != nil {
		t.Fatal(err)
	}
	if host.Advance(time.Hour); len(runs) != 1 {
		t.Errorf("%d runs in the hour for which the first was kept waiting", len(runs))
	}
}

// readNotice returns an empty one once the link has ended.
func readNotice(l *link) (header notice, what job) {
	var length [lengthSize]byte
	if _, err := io.ReadFull(l.in, length[:]); err != nil {
		return header, what
	}
	frame := make([]byte, binary.BigEndian.Uint32(length[:]))
	_, _ = io.ReadFull(l.in, frame) // a failure leaves it empty
	header.Value = &what
	_ = json.Unmarshal(frame[lengthSize:][:binary.BigEndian.Uint32(frame)], &header)
	return header, what
}
