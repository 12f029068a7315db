package actor

import (
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/sdkcore/harness"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

func TestAHandlerWhoseLeaseEndedBeforeItStartedWaitsForAnother(t *testing.T) {
	for nextSession, want := range map[uint64]bool{1: true, 2: false} {
		synctest.Test(t, func(t *testing.T) {
			var handler func()
			began, ran := time.Now(), false
			kind := Spec[struct{}]{Name: "k", Methods: Methods[struct{}]{"m": func(*Context, *struct{}, []byte) ([]byte, error) {
				ran = true
				return nil, nil
			}}}
			h, err := newHarnessed(harness.World{
				Now: func() time.Duration { return time.Since(began) }, Wall: time.Now, Send: func(wire.Frame) {}, Go: func(f func()) { handler = f },
			}, []Kind{kind})
			if err != nil {
				t.Fatal(err)
			}
			hear := func(m wire.Message) {
				h.Do(func(core *host.Shard, now time.Duration) {
					core.Receive(now, wire.Frame{From: wire.NodeAddr(0, 0), Body: m})
				})
			}
			const key, id = "default/k/a", "aaaaaaaaaaaaaaaaaaaa"
			hear(&wire.Lease{Term: 1, Session: 1, Duration: int64(time.Second)})
			hear(&wire.State{Term: 1, Session: 1, Key: key, Id: id, Generation: 1})
			hear(&wire.Request{Op: wire.Op_CALL, Seq: 1, Key: key, Id: id, Generation: 1, Method: "m"})

			time.Sleep(1400 * time.Millisecond)
			done := make(chan struct{})
			go func() {
				handler()
				close(done)
			}()
			if synctest.Wait(); ran {
				t.Fatal("it started with no lease")
			}
			hear(&wire.Lease{Term: 1, Session: nextSession, AskedAt: int64(time.Since(began)), Duration: int64(time.Second)})
			if <-done; ran != want {
				t.Errorf("after a lease of session %d, whether it ran is %v", nextSession, ran)
			}
		})
	}
}
