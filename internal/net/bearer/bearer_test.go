package bearer

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestATokenIsReplacedInTimeThoughItsSourceFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life = 40 * time.Second
		var asked atomic.Int32
		k := Keep(func(context.Context) (string, error) {
			if asked.Add(1)%4 != 1 {
				return "", errors.New("not now")
			}
			return "h." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"exp": %d}`, time.Now().Add(life).Unix())) + ".s", nil
		})
		token, err := k.Token(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*life)
		defer cancel()
		held := token
		k.Follow(ctx, token, func(next string) {
			if !time.Now().Before(expiry(held)) {
				t.Error("a token had expired before the next came")
			}
			held = next
		})
		if !time.Now().Before(expiry(held)) || asked.Load() > 16 {
			t.Errorf("asked %d times, and holds a token until %v", asked.Load(), expiry(held))
		}
	})
}

func TestADialWaitsForASourceThatHangsOnlyIfItHasNoGoodToken(t *testing.T) {
	for name, c := range map[string]struct {
		age     time.Duration
		refused bool
		want    time.Duration
	}{
		"a good token":     {age: maxRest, want: dialTimeout},
		"one that expired": {age: time.Hour, want: timeout},
		"a refused one":    {age: maxRest, refused: true, want: timeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first := "h." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"exp": %d}`, time.Now().Add(time.Hour).Unix())) + ".s"
				var asked atomic.Int32
				k := Keep(func(ctx context.Context) (string, error) {
					if asked.Add(1) == 1 {
						return first, nil
					}
					<-ctx.Done()
					return "", ctx.Err()
				})
				if _, err := k.ForDial(t.Context()); err != nil {
					t.Fatal(err)
				}
				if time.Sleep(c.age); c.refused {
					k.Doubt()
				}
				began := time.Now()
				token, err := k.ForDial(t.Context())
				if waited := time.Since(began); token != first || waited != c.want {
					t.Errorf("held up: it waits %v and not %v, for %q, %v", waited, c.want, token, err)
				}
				time.Sleep(timeout) // for the source to be given up
			})
		})
	}
}

func TestATokenThatCameDuringADialIsSentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := Keep(Fixed("new"))
		if _, err := k.Token(t.Context()); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		held := "old"
		if k.Follow(ctx, held, func(next string) { held = next }); held != "new" {
			t.Error("the connection keeps a token that may be about to expire")
		}
	})
}
