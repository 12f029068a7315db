package auth

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/wakeup"
	"berth.dev/berth/internal/wire"
)

// sweepEvery is how late a connection may end, and a change to the keys be noticed.
const sweepEvery = time.Second

// A Watch ends something that stays open, a connection or a stream, when its token is no longer good, or an operator
// has stopped its caller.
type Watch struct {
	gate      *Gate
	namespace string
	pass      atomic.Pointer[Pass]
	end       func(why *wire.Error)
}

// Watch calls end at most once, from any goroutine, and perhaps just after Stop. It must not block.
// The namespace is the one whose suspension ends it, if there is one.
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
		select {
		case <-ctx.Done():
			return
		case <-wakeup.After(sweepEvery):
		}
		changed, err := g.reload()
		if changed {
			log.Info("the keys for tokens have changed", "keys", len(g.trust.Load().keys))
		} else if err != nil && !failing {
			log.Error("the keys for tokens cannot be read, so the last ones stay in force", "error", err)
		}
		failing = err != nil
		g.sweep()
	}
}

func (g *Gate) sweep() {
	over := map[*Watch]*wire.Error{}
	g.mu.Lock()
	now, keys := time.Now(), g.trust.Load().byID
	for w := range g.watches {
		p := w.pass.Load()
		blocked := g.Blocked(p, w.namespace)
		switch {
		case blocked != nil:
			over[w] = blocked
		case p.Anonymous():
		case !now.Before(p.expires):
			over[w] = expired()
		case keys[p.signer.ID] != p.signer:
			over[w] = unauthenticated("is signed by a key that has been withdrawn")
		}
	}
	g.mu.Unlock()
	for w, why := range over {
		w.expel(why)
	}
}
