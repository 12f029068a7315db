package node

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

func TestAReplacedMachineWaitsForABusyReplacementToAnswer(t *testing.T) {
	cfg, listener := startTwoOfThree(t)
	credentials, err := Credentials(cfg)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = transport.Serve(t.Context(), listener, credentials.Listen(), func(*wire.Hello, tls.ConnectionState) (*wire.Welcome, error) {
			time.Sleep(3 * selfDialTimeout)
			return nil, errors.New("no peer of this node")
		}, nil)
	})
	old := newNode(cfg, credentials, slog.New(slog.DiscardHandler))
	for began := time.Now(); !errors.Is(old.checkAddress(t.Context()), errSuperseded); { // a stall can outlast any greeting
		if time.Since(began) > 20*time.Second {
			t.Fatal("it would open its store beside the replacement")
		}
	}
}
