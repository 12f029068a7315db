package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

func TestAStrangersGreetingIsTiny(t *testing.T) {
	s := listen(t, func(*Conn, *wire.Hello) { t.Error("it was let in") })
	for want, hello := range map[string]*wire.Hello{
		"exceeds the limit": {Protocol: wire.Protocol, Token: string(make([]byte, maxStrangersGreeting))},
		"when decoded":      {Protocol: wire.Protocol, Roster: &wire.Roster{Nodes: slices.Repeat([]*wire.Enlisted{{}}, 1000)}},
	} {
		c, err := tls.Dial("tcp", s.address, s.ca.Client())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = c.Write(wire.Frame{Body: hello}.Append(nil)) // a failure shows in the read
		if got, err := io.ReadAll(c); !bytes.Contains(got, []byte(want)) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
		_ = c.Close()
	}
}

func TestAClientsFrameOfEmptyStringsIsNotDecoded(t *testing.T) {
	ended := make(chan error)
	s := listen(t, func(c *Conn, _ *wire.Hello) {
		ended <- c.Run(func(wire.Frame) { t.Error("it was decoded"); c.Close() })
	})
	_, _ = s.client(t).Write(wire.Frame{Body: &wire.Request{Chain: make([]string, 100_000)}}.Append(nil))
	if err := <-ended; !errors.Is(err, errProtocol) {
		t.Errorf("it ended with %v", err)
	}
}

// charged serves one client on an account, and tells the sequence numbers of its requests. It closes that at the end.
func charged(t *testing.T, account *limit.Account) (*tls.Conn, <-chan uint64) {
	got := make(chan uint64, 100)
	return listen(t, func(c *Conn, _ *wire.Hello) {
		defer close(got)
		c.ChargeTo(account)
		_ = c.Run(func(f wire.Frame) {
			if m, ok := f.Body.(*wire.Request); ok {
				got <- m.Seq
			}
		})
	}).client(t), got
}

func wantNone(t *testing.T, got <-chan uint64) {
	t.Helper()
	select {
	case seq := <-got:
		t.Fatalf("request %d was read before it was paid for", seq)
	case <-time.After(100 * time.Millisecond):
	}
}

func TestALargeFrameWaitsForRoomInItsAccount(t *testing.T) {
	const room = 4 << 20
	account := limit.NewAccount(limit.NewPool(room), limit.NewBudget(1))
	account.TryReserve(room)
	client, got := charged(t, account)
	go func() {
		var frames []byte
		for seq, size := range []int{100, 1 << 20, 100, limit.Small, 1 << 20, 100} {
			frames = request(uint64(seq), size).Append(frames)
		}
		_, _ = client.Write(append(frames, request(9, 1<<20).Append(nil)[:1000]...))
	}()
	if seq := <-got; seq != 0 {
		t.Fatalf("request %d came first", seq)
	}
	wantNone(t, got)
	account.Release(room - 1)
	for want := uint64(1); want <= 5; want++ {
		if seq := <-got; seq != want {
			t.Fatalf("request %d came in place of %d", seq, want)
		}
	}
	_ = client.NetConn().Close()
	<-got
	if !account.TryReserve(room - 1) {
		t.Error("a frame that was finished, or one that never was, still counts")
	}
}

// Its client's pings wait behind it, so the connection goes stale. The call is then in doubt, and its body is sent again.
func TestALargeCallThatANodeHasNoRoomToReadIsRefused(t *testing.T) {
	const room = 4 << 20
	account := limit.NewAccount(limit.NewPool(room), limit.NewBudget(1))
	account.TryReserve(room) // for other clients' calls
	client := listen(t, func(c *Conn, _ *wire.Hello) {
		c.ChargeTo(account)
		_ = c.Run(ignore) // the client sees how it ends
	}).dial(t)
	defer time.AfterFunc(wire.MaxTimeout, client.Close).Stop()
	client.Send(request(1, 512<<10))
	refused := false
	err := client.Run(func(f wire.Frame) {
		reply, _ := f.Body.(*wire.Reply)
		refused = reply.GetError().GetCode() == wire.CodeOverloaded
		client.Close()
	})
	if !refused {
		t.Errorf("the call was not refused, and its connection ended with: %v", err)
	}
}

func TestFramesThatAreNoCallsWaitForTheBudget(t *testing.T) {
	for name, frames := range map[string][]byte{
		"pings":         bytes.Repeat(wire.Frame{Body: &wire.Ping{SentAt: 1}}.Append(nil), 2000),
		"tokens":        bytes.Repeat(wire.Frame{Body: &wire.Refresh{Token: "t"}}.Append(nil), 10),
		"empty strings": wire.Frame{Body: &wire.Request{Seq: 2, Chain: make([]string, 5000)}}.Append(nil),
	} {
		t.Run(name, func(t *testing.T) {
			budget := limit.NewBudget(1e-6)
			_ = budget.Pay(t.Context(), "another", time.Millisecond) // which leaves it in debt for a quarter of an hour
			client, got := charged(t, limit.NewAccount(limit.NewPool(1<<20), budget))
			_, _ = client.Write(slices.Concat(request(1, 100).Append(nil), frames, request(3, 100).Append(nil)))
			if seq := <-got; seq != 1 {
				t.Fatalf("request %d came first", seq)
			}
			wantNone(t, got)
		})
	}
}
