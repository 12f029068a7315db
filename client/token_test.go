package client_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
)

// tokenOf makes a token that seems about to expire, so that its source is asked again before each dial.
func tokenOf(subject, actor string) string {
	claims := fmt.Sprintf(`{"exp":%d,"sub":%q,"berth":{"actor":%q}}`, time.Now().Unix()+1, subject, actor)
	return "e30." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".x"
}

func TestARequestInDoubtIsNotRepeatedUnderAnotherSubjectsKeys(t *testing.T) {
	for name, next := range map[string]struct {
		subject, actor string
		sameKeys       bool
	}{
		"another subject":    {"bob", "counter", false},
		"no longer narrowed": {"ann", "", false},
		"narrowed otherwise": {"ann", "room", true},
	} {
		for _, op := range []client.Op{client.OpCall, client.OpDestroy, client.OpMove, client.OpReschedule, client.OpGetOrCreate} {
			t.Run(name+"/"+op.String(), func(t *testing.T) {
				t.Parallel()
				var changed atomic.Bool
				asked := make(chan struct{}, 64)
				d := newDatacenter(t, 1, nil)
				d.config.Token = func(context.Context) (string, error) {
					if !changed.Load() {
						return tokenOf("ann", "counter"), nil
					}
					asked <- struct{}{}
					return tokenOf(next.subject, next.actor), nil
				}
				ref := counter(d.dial(t))
				wait := begin(t.Context(), ref, client.Request{Op: op, Method: "add"})
				first := <-d.arrivals
				for first.Op != wire.Op(op) {
					first.answer(&wire.Reply{Id: "A"})
					first = <-d.arrivals
				}
				changed.Store(true)
				<-asked
				first.conn.Close() // as a node does when it gets that token
				go func() {
					for {
						select {
						case a := <-d.arrivals:
							a.answer(&wire.Reply{Id: "A", SettledMs: 60_000})
						case <-t.Context().Done():
							return
						}
					}
				}()

				_, err := wait()
				if !next.sameKeys && op != client.OpGetOrCreate {
					wantError(t, err, client.ErrUnauthenticated, true)
					_, err = ref.Call(t.Context(), "add", nil) // a new request takes the new token
				}
				if err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}
