package actor

import (
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/sdkcore/harness"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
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

// frozenState stops its process for longer than a lease while it is decoded.
type frozenState struct{ N int }

func (*frozenState) UnmarshalJSON(text []byte) error {
	if string(text) == `"freeze"` {
		time.Sleep(1400 * time.Millisecond)
	}
	return nil
}

// startAfterFreeze runs a call whose host is frozen for longer than its lease, and then hears that its session is over.
func startAfterFreeze(t *testing.T, state, body string, wrap func(Method[frozenState]) Method[frozenState]) {
	synctest.Test(t, func(t *testing.T) {
		var handler func()
		began := time.Now()
		kind := Spec[frozenState]{Name: "k", Methods: Methods[frozenState]{"m": wrap(func(*Context, *frozenState, []byte) ([]byte, error) {
			if time.Since(began) > time.Second {
				t.Error("it started with no lease")
			}
			return nil, nil
		})}}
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
		hear(&wire.State{Term: 1, Session: 1, Key: key, Id: id, Generation: 1, Entries: []*wire.Entry{{Key: []byte{wire.UserPrefix}, Value: []byte(state)}}})
		hear(&wire.Request{Op: wire.Op_CALL, Seq: 1, Key: key, Id: id, Generation: 1, Method: "m", Body: []byte(body)})
		time.AfterFunc(4*time.Second, func() {
			hear(&wire.Lease{Term: 1, Session: 2, AskedAt: int64(time.Since(began)), Duration: int64(time.Second)})
		})
		if handler(); time.Since(began) < time.Second {
			t.Error("the host was never frozen")
		}
	})
}

func TestNoHandlerStartsAfterAFreezeThatOutlastsItsLease(t *testing.T) {
	startAfterFreeze(t, `"freeze"`, "", func(m Method[frozenState]) Method[frozenState] { return m })
}

func TestNoHandlerStartsAfterAFreezeWhileItsInputIsDecoded(t *testing.T) {
	startAfterFreeze(t, `{}`, `"freeze"`, func(m Method[frozenState]) Method[frozenState] {
		return JSON(func(ctx *Context, state *frozenState, _ frozenState) ([]byte, error) { return m(ctx, state, nil) })
	})
}

// No check can be one step with the start that follows it.
func TestNoHandlerStartsAfterAFreezeThatFollowsTheLastCheck(t *testing.T) {
	knownbug.Expect(t, "superseded-handler-starts", "it started with no lease")
	startAfterFreeze(t, `{}`, "", func(m Method[frozenState]) Method[frozenState] {
		return func(ctx *Context, state *frozenState, body []byte) ([]byte, error) {
			time.Sleep(1400 * time.Millisecond)
			return m(ctx, state, body)
		}
	})
}
