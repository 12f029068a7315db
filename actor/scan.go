package actor

import (
	"bytes"
	"iter"
	"strings"

	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// Range selects some of an actor's keys. The zero Range selects all.
type Range struct {
	// Prefix is what they start with.
	Prefix string
	// From is where the scan starts, if it is not empty. That key is included.
	From string
	// Reverse has them in descending order, so that From is the greatest.
	Reverse bool
	// Limit is the most that are wanted, if it is positive.
	Limit int
}

// Scan yields, in order, the keys that start with prefix and copies of their values.
// The loop may write, and sees its writes to keys that it has not yet reached.
func (c *Context) Scan(prefix string) iter.Seq2[string, []byte] {
	return c.Range(Range{Prefix: prefix})
}

// From is like Scan, but yields every key from start onwards.
func (c *Context) From(start string) iter.Seq2[string, []byte] { return c.Range(Range{From: start}) }

// Range is like Scan, but yields the keys that r selects. These are the last 20 messages, the newest first:
//
//	ctx.Range(actor.Range{Prefix: "message/", Reverse: true, Limit: 20})
func (c *Context) Range(r Range) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		left := r.bounds()
		for n := 0; r.Limit <= 0 || n < r.Limit; n++ {
			key, value, ok := c.first(left)
			if !ok || !yield(key, bytes.Clone(value)) {
				return
			}
			if r.Reverse {
				left.To = key
			} else {
				left.From = key + "\x00"
			}
		}
	}
}

func (r Range) bounds() host.Range {
	bounds := host.Range{From: r.Prefix, Reverse: r.Reverse}
	stem := r.Prefix
	for strings.HasSuffix(stem, "\xff") {
		stem = stem[:len(stem)-1]
	}
	if last := len(stem) - 1; last >= 0 {
		bounds.To = stem[:last] + string([]byte{stem[last] + 1})
	}
	switch {
	case !r.Reverse:
		bounds.From = max(r.Prefix, r.From)
	case r.From != "" && (bounds.To == "" || r.From < bounds.To):
		bounds.To = r.From + "\x00"
	}
	return bounds
}

// first steps over the keys of the actor's database.
func (c *Context) first(r host.Range) (key string, value []byte, ok bool) {
	if key, value, ok = c.firstStored(r); !wire.InDatabase(key) {
		return key, value, ok
	}
	if r.Reverse {
		r.To = wire.DatabasePrefix
	} else {
		r.From = wire.DatabaseEnd
	}
	return c.firstStored(r)
}

func (c *Context) firstStored(r host.Range) (key string, value []byte, ok bool) {
	c.readKeys(func(call *host.Call) (miss *host.Miss) {
		if key, value, ok, miss = call.First(r); miss != nil {
			r = miss.Rest(r)
		}
		return miss
	})
	return key, value, ok
}

// readKeys is read for what may miss the cache.
func (c *Context) readKeys(try func(*host.Call) *host.Miss) {
	for {
		var arrived chan struct{}
		possible := true
		c.read(func(view *host.Call) {
			if miss := try(view); miss != nil {
				arrived, possible = c.fetch(miss)
			}
		})
		if !possible {
			c.refuseRead()
		}
		if arrived == nil {
			return
		}
		loop.Waiting()
		<-arrived
	}
}

// measureWrites waits until the host knows the sizes of all that the handler has overwritten, or has given up on the call.
func (c *Context) measureWrites() {
	for {
		var arrived chan struct{}
		c.shard.mu.Lock()
		if miss := c.shard.core.Unmeasured(c.call); miss != nil {
			arrived, _ = c.fetch(miss) // a call that is running has a generation
		}
		c.shard.mu.Unlock()
		if arrived == nil {
			return
		}
		loop.Waiting()
		<-arrived
	}
}

// fetch needs the shard's lock.
func (c *Context) fetch(miss *host.Miss) (_ chan struct{}, possible bool) {
	arrived := make(chan struct{})
	return arrived, c.shard.core.Fetch(c.shard.server.now(), c.call, miss, func() { close(arrived) })
}
