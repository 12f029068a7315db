package actortest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

func writeAll(ctx *actor.Context, value string) {
	ctx.Put("k", []byte(value))
	ctx.SetAlarm("a", ctx.Now().Add(time.Hour), []byte(value))
	for conn := range ctx.Conns() {
		conn.Attach([]byte(value))
	}
}

// readersOf returns every way to read what writeAll wrote.
func readersOf(ctx *actor.Context) map[string]func() []byte {
	readers := map[string]func() []byte{
		"Get":    func() []byte { value, _ := ctx.Get("k"); return value },
		"Alarm":  func() []byte { alarm, _ := ctx.Alarm("a"); return alarm.Payload },
		"Alarms": func() []byte { return ctx.Alarms()[0].Payload },
		"Scan": func() (last []byte) {
			for _, value := range ctx.Scan("") {
				last = value
			}
			return last
		},
	}
	for conn := range ctx.Conns() {
		readers["Attachment"] = conn.Attachment
	}
	return readers
}

func TestWhatIsKeptOfAHandlerReadsThePresent(t *testing.T) {
	for _, lazy := range []bool{false, true} {
		for _, ending := range []string{"returns", "fails", "panics", "breaks a limit", "writes late"} {
			t.Run(fmt.Sprintf("%s/lazy=%t", ending, lazy), func(t *testing.T) { testKeptReads(t, ending, lazy) })
		}
	}
}

func testKeptReads(t *testing.T, ending string, lazy bool) {
	captureLog(t)
	var (
		kept    *actor.Context
		readers map[string]func() []byte
	)
	allRead := func(want string) {
		t.Helper()
		for name, read := range readers {
			if got := string(read()); got != want {
				t.Errorf("%s reads %q, want %q", name, got, want)
			}
		}
	}
	d := newDiary(t)
	d.Lazy = lazy
	d.OnConnect = func(*actor.Context, *none, actor.Conn, actor.ConnectRequest) error { return nil }
	d.method("keep", func(ctx *actor.Context, value string) error {
		writeAll(ctx, value)
		kept, readers = ctx, readersOf(ctx)
		switch ending {
		case "fails":
			return errors.New("no")
		case "panics":
			panic("no")
		case "breaks a limit":
			ctx.Put(strings.Repeat("k", actor.MaxKey+1), nil)
		}
		return nil
	})
	saved := ""
	d.method("write", func(ctx *actor.Context, value string) error {
		writeAll(ctx, value)
		if value == "4" { // a handler sees its own writes through them, and nobody else does
			allRead(value)
			done := make(chan struct{})
			go func() { defer close(done); allRead(saved) }()
			<-done
		}
		saved = value
		return nil
	})
	d.method("read", func(_ *actor.Context, name string) error { readers[name](); return nil })
	_, a := d.start()
	connect(t, a)
	d.call(a, "write", "1", nil)
	if _, err := a.Call("keep", []byte("2")); err == nil {
		saved = "2"
	}
	allRead(saved)
	if ending == "writes late" {
		writeAll(kept, "late")
	}
	for _, value := range []string{"3", "4"} {
		d.call(a, "write", value, nil)
		allRead(value)
	}
	a.Sleep()
	d.call(a, "write", "5", nil)
	for name := range readers {
		if _, err := a.Call("read", []byte(name)); err == nil {
			t.Errorf("%s reads the state of a generation that has ended", name)
		}
	}
}
