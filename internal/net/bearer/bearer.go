// Package bearer keeps the token of a client, a host or a command fresh. It checks nothing: that is for the nodes.
package bearer

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/internal/base/typed"
)

const (
	// The source is asked again when half of a token's life is left, within these bounds.
	// The upper one is how soon a token under a new key replaces one that has long to live.
	minRest, maxRest = 250 * time.Millisecond, time.Minute
	// timeout bounds the wait for the source.
	timeout = 10 * time.Second
	// dialTimeout bounds it for a dial that has a good token. It is a small part of a host's lease.
	dialTimeout = 250 * time.Millisecond
)

// ErrSlow says that the wait for the source ended before it answered.
var ErrSlow = errors.New("the token's source did not answer in time")

// A Source returns the token to use now.
type Source = func(context.Context) (string, error)

// FromEnvironment returns $BERTH_TOKEN, or what the file $BERTH_TOKEN_FILE holds each time. With neither it returns nil.
func FromEnvironment() Source {
	if token := os.Getenv("BERTH_TOKEN"); token != "" {
		return Fixed(token)
	}
	if path := os.Getenv("BERTH_TOKEN_FILE"); path != "" {
		return func(context.Context) (string, error) {
			text, err := typed.ReadFile(path)
			return string(text), err
		}
	}
	return nil
}

// Fixed returns a Source of one token, or nil if that is empty.
func Fixed(token string) Source {
	if token == "" {
		return nil
	}
	return func(context.Context) (string, error) { return token, nil }
}

// A Keeper shares one Source among connections. A nil Keeper has the empty token.
type Keeper struct {
	source Source
	asking chan struct{} // a lock that can be waited for under a context

	mu         sync.Mutex
	token      string
	asked, due time.Time
	doubted    bool // a node has refused a token since the source last answered
	// silentSince is when the source was first asked since it last answered or failed in time. It is zero if it has not been.
	silentSince time.Time
}

// Keep returns a Keeper of a source. The default is FromEnvironment.
func Keep(source Source) *Keeper {
	if source == nil {
		if source = FromEnvironment(); source == nil {
			return nil
		}
	}
	return &Keeper{source: source, asking: make(chan struct{}, 1)}
}

// Token returns the last token, and asks for another if that is due. While the source fails, the last one has to do.
func (k *Keeper) Token(ctx context.Context) (string, error) {
	if k == nil {
		return "", nil
	}
	if last, rest := k.last(); rest > 0 {
		return last, nil
	}
	select {
	case k.asking <- struct{}{}:
		defer func() { <-k.asking }()
	case <-ctx.Done():
		return "", fmt.Errorf("%w: %w", ErrSlow, ctx.Err())
	}
	last, rest := k.last()
	if rest > 0 { // somebody else has asked meanwhile
		return last, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	token, err := k.consult(ctx)
	switch {
	case err != nil && last == "":
		return "", fmt.Errorf("getting a token: %w", err)
	case err != nil:
		slog.WarnContext(ctx, "cannot get a new token; going on with the last", "error", err)
		token = last
	case token == "": // as from a file that is being written
		token = last
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.token, k.asked, k.doubted = token, time.Now(), false
	rest = maxRest // one that seems to have expired, as by a wrong clock, is used until a node refuses it
	if left := time.Until(expiry(token)); left > 0 || token == "" {
		rest = min(max(left/2, minRest), maxRest)
	}
	k.due = k.asked.Add(rest)
	return token, nil
}

// consult calls the source, and notes for how long that has been silent.
func (k *Keeper) consult(ctx context.Context) (string, error) {
	k.mu.Lock()
	if k.silentSince.IsZero() {
		k.silentSince = time.Now()
	}
	k.mu.Unlock()
	token, err := k.source(ctx)
	if err != nil && ctx.Err() != nil {
		return "", fmt.Errorf("%w: %w", ErrSlow, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.silentSince = time.Time{}
	if err != nil {
		return "", err
	}
	return tidy(token)
}

// tidy drops what files, shells and secret stores put round a token. Anything else that no header can carry is named.
func tidy(token string) (string, error) {
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff"))
	for _, c := range token {
		if c < ' ' || c > '~' {
			return "", fmt.Errorf("it has the character %+q, which no token has", c)
		}
	}
	return token, nil
}

// Awaited reports whether the source is keeping us waiting. A refusal of the last token is then not final, since a good one may follow.
func (k *Keeper) Awaited() bool {
	if k == nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.silentSince.IsZero() && time.Since(k.silentSince) > dialTimeout
}

// ForDial is Token, but hardly waits for the source while the last token is good, or a host would lose its lease meanwhile.
// The source is still given its time, and Follow passes on what it returns.
func (k *Keeper) ForDial(ctx context.Context) (string, error) {
	k.mu.Lock()
	good := !k.doubted && time.Until(expiry(k.token)) > time.Second
	k.mu.Unlock()
	if !good {
		return k.Token(ctx)
	}
	asked := make(chan struct{})
	go func() {
		defer close(asked)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		_, _ = k.Token(ctx) // if it fails, the last has to do
	}()
	select {
	case <-asked:
	case <-time.After(dialTimeout):
	}
	token, _ := k.last()
	return token, nil
}

func (k *Keeper) last() (token string, rest time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.token, time.Until(k.due)
}

// Doubt has the source asked again soon, since a node has refused the token.
func (k *Keeper) Doubt() {
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.due, k.doubted = k.asked.Add(minRest), true
}

// Follow calls send with each token that comes after the one that was sent, until ctx ends.
func (k *Keeper) Follow(ctx context.Context, sent string, send func(token string)) {
	for k != nil {
		last, rest := k.last()
		if last != sent { // it came during the dial
			rest = 0
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(rest, minRest)):
		}
		if token, err := k.Token(ctx); err == nil && token != sent {
			send(token)
			sent = token
		}
	}
}

type claims struct {
	Exp   float64
	Sub   string
	Berth struct{ Actor string }
}

// claimsOf returns none for what is not a JWT.
func claimsOf(token string) (c claims) {
	_, rest, _ := strings.Cut(token, ".")
	payload, _, _ := strings.Cut(rest, ".")
	text, _ := base64.RawURLEncoding.DecodeString(payload)
	_ = json.Unmarshal(text, &c)
	return c
}

// expiry is long ago for what is not a JWT.
func expiry(token string) time.Time { return time.Unix(int64(claimsOf(token).Exp), 0) }

// KeyScope says whose idempotency keys a token uses: see auth.Pass.Confine. The zero value is that of no token.
// A request that is repeated in another scope finds none of its receipts or fences, and takes effect again.
type KeyScope struct {
	subject  string
	narrowed bool
}

// KeyScopeOf returns a token's scope.
func KeyScopeOf(token string) KeyScope {
	c := claimsOf(token)
	return KeyScope{c.Sub, c.Berth.Actor != ""}
}

// KeyScope returns the scope of the last token, with which any new connection is made.
func (k *Keeper) KeyScope() KeyScope {
	if k == nil {
		return KeyScope{}
	}
	token, _ := k.last()
	return KeyScopeOf(token)
}

// Authorize gives a request the token, if there is one.
func (k *Keeper) Authorize(r *http.Request) error {
	token, err := k.Token(r.Context())
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	return err
}
