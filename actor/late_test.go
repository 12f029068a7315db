package actor

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/sdkcore/harness"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestAHungHandlerWhoseStateWasFreedGetsNoAnswerToARead(t *testing.T) {
	var clock atomic.Int64
	contexts, resume, returned := make(chan *Context), make(chan func()), make(chan struct{})
	h, err := newHarnessed(harness.World{
		Now: func() time.Duration { return time.Duration(clock.Load()) }, Wall: time.Now,
		Send: func(wire.Frame) {}, Go: func(handler func()) { go func() { handler(); close(returned) }() },
	}, []Kind{Spec[NoState]{Name: "job", Methods: Methods[NoState]{
		"hang": func(ctx *Context, _ *NoState, _ []byte) ([]byte, error) {
			contexts <- ctx
			(<-resume)()
			return nil, nil
		},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	hear := func(m wire.Message) {
		h.Do(func(core *host.Shard, now time.Duration) {
			core.Receive(now, wire.Frame{From: wire.NodeAddr(0, 0), Body: m})
		})
	}
	hear(&wire.Lease{Term: 1, Session: 1, Duration: int64(time.Hour)})
	hear(&wire.State{Term: 1, Session: 1, Key: "default/job/k", Id: "id", Generation: 1})
	hear(&wire.Request{Op: wire.Op_CALL, Key: "default/job/k", Id: "id", Generation: 1, Method: "hang"})
	ctx, log := <-contexts, make(logLines, 10)
	ctx.shard.server.log, ctx.shard.server.cfg.ShortOfMemory = slog.New(slog.NewTextHandler(log, nil)), func() bool { return true }
	hear(&wire.Order{Term: 1, Kind: wire.Order_EVICT, Key: "default/job/k", Id: "id", Generation: 1})
	for range 2 {
		clock.Add(int64(5 * time.Second))
		h.Do(func(core *host.Shard, now time.Duration) { core.Tick(now) })
	}

	answered := make(chan struct{})
	go func() {
		ctx.Get("x")
		close(answered)
	}()
	for logged := false; !logged; {
		select {
		case line := <-log:
			logged = strings.Contains(line, "a read will never return")
		case <-answered:
			t.Fatal("a goroutine of the program's own got an answer")
		}
	}

	var deep func(int)
	deep = func(depth int) {
		if depth == 0 {
			ctx.Get("x")
		} else {
			deep(depth - 1)
		}
	}
	resume <- func() {
		ctx.Put("x", nil)
		ctx.SetAlarm("x", time.Now(), nil)
		ctx.Broadcast(Message{})
		for name, read := range map[string]func(){
			"Get":        func() { deep(200) },
			"Scan":       func() { ctx.Scan("")(func(string, []byte) bool { return true }) },
			"Alarm":      func() { ctx.Alarm("x") },
			"Alarms":     func() { ctx.Alarms() },
			"Conn":       func() { ctx.Conn("x") },
			"Conns":      func() { ctx.Conns()(func(Conn) bool { return true }) },
			"Attachment": func() { Conn{ctx, "x"}.Attachment() },
		} {
			func() {
				defer func() {
					if cause := recover(); cause != any(errStateDropped) {
						t.Errorf("%s ended with %v", name, cause)
					}
				}()
				read()
			}()
		}
		ctx.Get("x")
	}
	<-returned
}
