package auth

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/wire"
)

// sweepEvery is how late a change to the keys may be noticed. It is half of the second that is promised, since a timer
// may be late, and a sweep takes time.
const sweepEvery = time.Second / 2

// A Watch ends something that stays open, a connection or a stream, when its token is no longer good, or an operator
// has stopped its caller.
type Watch struct {
	gate      *Gate
	namespace string
	pass      atomic.Pointer[Pass]
	end       func(why *wire.Error)
}

// Watch calls end at most once, from any goroutine, and perhaps just after Stop. It must not block.
// The namespace is the one whose suspension ends it. If it is empty, that is the token's.
func (g *Gate) Watch(p *Pass, namespace string, end func(why *wire.Error)) *Watch {
	w := &Watch{gate: g, namespace: namespace, end: end}
	w.pass.Store(p)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.watches[w] = struct{}{}
	return w
}

// Refresh puts another token in the first one's place, or else ends what is watched.
// It must have the same subject and scope, so the first Pass goes on saying what is allowed.
func (w *Watch) Refresh(token string) *wire.Error {
	next, err := w.gate.Check(token)
	if err == nil && next.bounds != w.pass.Load().bounds {
		err = unauthenticated("has another subject or scope than the one that it is to replace")
	}
	if err != nil {
		if !w.pass.Load().Anonymous() { // which has no token to lose
			w.expel(err)
		}
		return err
	}
	w.pass.Store(next)
	return nil
}

// Follow puts any other Pass in the first one's place. It is for what allows nothing by itself.
func (w *Watch) Follow(p *Pass) { w.pass.Store(p) }

// Stop is called when what is watched has ended.
func (w *Watch) Stop() { w.remove() }

func (w *Watch) remove() (watched bool) {
	w.gate.mu.Lock()
	defer w.gate.mu.Unlock()
	_, watched = w.gate.watches[w]
	delete(w.gate.watches, w)
	return watched
}

func (w *Watch) expel(why *wire.Error) {
	if w.remove() {
		w.end(why)
	}
}

// Run follows the file of keys, and ends what has outlived its token, until ctx ends.
// A file that cannot be used changes nothing, or one slip would lock everybody out.
func (g *Gate) Run(ctx context.Context, log *slog.Logger) {
	for failing := false; ; {
		// Tokens expire at whole seconds of the wall clock, so a sweep follows each expiry at once.
		wait := sweepEvery - time.Duration(time.Now().UnixNano())%sweepEvery
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		changed, err := g.reload()
		if changed {
			log.Info("the keys for tokens have changed", "keys", len(g.trust.Load().keys))
		} else if err != nil && !failing {
			log.Error("the keys for tokens cannot be read, so the last ones stay in force", "error", err)
		}
		failing = err != nil
		g.Sweep()
	}
}

// Sweep ends all that is watched and should end.
func (g *Gate) Sweep() {
	over := map[*Watch]*wire.Error{}
	g.mu.Lock()
	now := time.Now()
	for w := range g.watches {
		if why := g.Lapsed(w.pass.Load(), w.namespace, now); why != nil {
			over[w] = why
		}
	}
	g.mu.Unlock()
	for w, why := range over {
		w.expel(why)
	}
}

// Lapsed says why a Pass that was once admitted is no longer good, if it is not. The namespace is as for Watch.
func (g *Gate) Lapsed(p *Pass, namespace string, now time.Time) *wire.Error {
	switch blocked := g.Blocked(p, cmp.Or(namespace, p.namespace)); {
	case blocked != nil, p.Anonymous():
		return blocked
	case !now.Before(p.expires):
		return expired()
	case g.trust.Load().byID[p.signer.ID] != p.signer:
		return unauthenticated("is signed by a key that has been withdrawn")
	}
	return nil
}
