package actor_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

type benchLine struct {
	Author, Text string
	Tags         []string
	At           time.Time
}

type benchRoom struct {
	Count  int
	Lines  []*benchLine
	Pinned *benchLine
}

// versionedRoom has an encoding of its own.
type versionedRoom benchRoom

func (r versionedRoom) MarshalJSON() ([]byte, error) { return json.Marshal(benchRoom(r)) }

func benchLines(n int) (lines []*benchLine) {
	for i := range n {
		lines = append(lines, &benchLine{"somebody", "a line of a chat, of about this length", []string{"news"}, time.Unix(int64(i), 0).UTC()})
	}
	return lines
}

// BenchmarkTypedCall reports CPU per call of one actor over TLS, the fake nodes' share included, by the lines in its state or its body.
func BenchmarkTypedCall(b *testing.B) {
	for _, lines := range []int{2, 2000} {
		encoded, _ := json.Marshal(benchLines(lines))
		for _, method := range []string{"read", "write", "shared"} {
			benchmarkTypedCall(b, fmt.Sprint(method, "/lines=", lines), roomKind(func(r *benchRoom) *benchRoom { return r }), encoded, method, "")
		}
		benchmarkTypedCall(b, fmt.Sprint("own/lines=", lines), roomKind(func(r *versionedRoom) *benchRoom { return (*benchRoom)(r) }), encoded, "write", "")
		echoes := actor.Spec[actor.NoState]{Name: "test", Methods: actor.Methods[actor.NoState]{
			"fill":    actor.JSON(func(*actor.Context, *actor.NoState, any) (int, error) { return 0, nil }),
			"echo":    actor.JSON(func(_ *actor.Context, _ *actor.NoState, in []*benchLine) ([]*benchLine, error) { return in, nil }),
			"echoAny": actor.JSON(func(_ *actor.Context, _ *actor.NoState, in any) (any, error) { return in, nil }),
		}}
		for _, method := range []string{"echo", "echoAny"} {
			benchmarkTypedCall(b, fmt.Sprint(method, "/lines=", lines), echoes, nil, method, string(encoded))
		}
	}
}

func roomKind[S any](room func(*S) *benchRoom) actor.Kind {
	method := func(change func(r *benchRoom, in []*benchLine)) actor.Method[S] {
		return actor.JSON(func(_ *actor.Context, s *S, in []*benchLine) (int, error) {
			change(room(s), in)
			return room(s).Count, nil
		})
	}
	return actor.Spec[S]{Name: "test", Methods: actor.Methods[S]{
		"fill": method(func(r *benchRoom, in []*benchLine) { r.Lines = in }),
		"read": method(func(*benchRoom, []*benchLine) {}),
		// A time from the clock does not read back deeply equal, so the state is compared field by field.
		"write":  method(func(r *benchRoom, _ []*benchLine) { r.Count++; r.Lines[0].At = time.Now() }),
		"shared": method(func(r *benchRoom, _ []*benchLine) { r.Count++; r.Lines[0].At, r.Pinned = time.Now(), r.Lines[1] }),
	}}
}

func benchmarkTypedCall(b *testing.B, name string, kind actor.Kind, fill []byte, method, body string) {
	b.Run(name, func(b *testing.B) {
		d := start(b, kind)
		call := func(method, body string) {
			if m := <-d.send("k", method, body); m.Error != nil {
				b.Fatal(m.Error)
			}
		}
		call("fill", string(fill))
		before := cpuTime(b)
		for b.Loop() {
			call(method, body)
		}
		b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
	})
}
