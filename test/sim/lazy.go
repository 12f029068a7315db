package sim

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// In a seed that has lazySeeds, the counter's keys are loaded on demand into a tiny cache, and pages come late and twice.
//
// Each counter then also has a shelf of keys, and an index of their versions. Writers change some without reading them.
// Every handler first reads some, or scans them, and must find what the index says.
const lazySeeds = 1 << 37

const (
	shelfSize     = 32
	shelfIndexKey = "shelf"
	shelfPrefix   = "~" // after all of the counter's other keys
)

// lazyHosts is nil unless the seed has lazySeeds.
type lazyHosts struct {
	cacheBytes  int
	journalPart int                    // see journal.go
	gathering   map[*hosting.Shard]int // handlers that need all their other keys in memory at once
	sql         *databases
	// hooksGivenUp has, by actor, when each hook began that failed for want of a page. That is a failure of the alarm that it ran for.
	hooksGivenUp map[string][]time.Duration
}

func (w *world) planLazy() {
	w.lazy = &lazyHosts{cacheBytes: pick(w, 0, 0, 4<<10, 64<<10), journalPart: pick(w, 0, 1<<10, 3<<10), gathering: map[*hosting.Shard]int{}}
	w.lazy.hooksGivenUp = map[string][]time.Duration{}
}

func shelfKey(i int) string { return fmt.Sprintf("%s%02d", shelfPrefix, i) }

// shelfValue is nil for every fourth version.
func shelfValue(i int, version byte) []byte {
	switch {
	case version%4 == 0:
		return nil
	case i == 7 && version%4 == 2:
		return bytes.Repeat([]byte{version}, wire.SmallEntry+1)
	}
	return bytes.Repeat([]byte{version}, 500+16*i+int(version))
}

// restock is part of a call that writes.
func (w *world) restock(c *hosting.Call) {
	if w.lazy == nil {
		return
	}
	stored, stocked := c.Get(shelfIndexKey)
	index := append(bytes.Clone(stored), make([]byte, shelfSize-len(stored))...)
	for i := range index {
		if w.oneIn(8) == stocked {
			index[i]++
			if value := shelfValue(i, index[i]); value == nil {
				c.Delete(shelfKey(i))
			} else {
				c.Put(shelfKey(i), value)
			}
		}
	}
	c.Put(shelfIndexKey, index)
	if w.lazy.sql != nil {
		w.lazy.sql.owing[c] = true
	}
}

// troublePage reports whether it has held a page back.
func (h *host) troublePage(f wire.Frame) bool {
	h.noteJournal(f.Body)
	page, ok := f.Body.(*wire.Page)
	if !ok || !h.w.turmoil || !h.w.oneIn(6) {
		return false
	}
	f.Body = page.CloneVT()
	held, longest := h.w.oneIn(8), 2*time.Second
	if held {
		longest = 40 * time.Millisecond // a longer delay is a fault, which callers may notice
	}
	h.after(h.w.spread(longest), func() {
		h.note("sim: a page came late")
		h.shards[f.Shard].Receive(h.clock(), f)
	})
	return held
}

// await tries a read until it does not miss. It tells done whether the handler is still running.
func (h *host) await(shard *hosting.Shard, c *hosting.Call, try func() *hosting.Miss, done func(running bool)) {
	if !c.Running() {
		done(false)
		return
	}
	miss := try()
	if miss == nil {
		done(true)
		return
	}
	shard.Fetch(h.clock(), c, miss, func() { h.after(h.w.upTo(wakeTime), func() { h.await(shard, c, try, done) }) })
}

// finish is Shard.Finish for a kind that may be lazy.
func (h *host) finish(shard *hosting.Shard, c *hosting.Call, reply []byte, err *wire.Error) {
	h.addRowIfOwed(shard, c, func() {
		if err != nil || !c.Kind().Lazy {
			shard.Finish(h.clock(), c, reply, err)
			return
		}
		h.await(shard, c, func() *hosting.Miss { return shard.Unmeasured(c) }, func(bool) { shard.Finish(h.clock(), c, reply, nil) })
	})
}

// runLazily checks the database and some of the shelf, and then calls run at a moment when all the other keys are in memory.
func (h *host) runLazily(shard *hosting.Shard, c *hosting.Call, run func()) {
	began := h.w.now
	h.queryDatabase(shard, c, func(inspect func()) {
		h.gatherKeys(shard, c, began, func() {
			inspect()
			run()
		})
	})
}

func (h *host) gatherKeys(shard *hosting.Shard, c *hosting.Call, began time.Duration, run func()) {
	w, lazy, found := h.w, h.w.lazy, map[int][]byte{}
	h.await(shard, c, w.browseShelf(c, found), func(bool) {
		lazy.gathering[shard]++
		shard.LimitCache(math.MaxInt)
		h.await(shard, c, func() *hosting.Miss { return firstMiss(c, hosting.Range{To: shelfPrefix}) }, func(running bool) {
			if lazy.gathering[shard]--; lazy.gathering[shard] == 0 {
				shard.LimitCache(lazy.cacheBytes)
			}
			if !running || w.now > began && !shard.Patient(h.clock()) { // what it does next is judged as if it had only just been given its turn
				w.note("sim: a page did not come in time")
				h.logf("gives up %q of %s, whose pages did not come in time", c.Request.Method, c.Request.Id)
				if c.Hook || c.Request.Method == hosting.AlarmMethod {
					lazy.hooksGivenUp[c.Request.Id] = append(lazy.hooksGivenUp[c.Request.Id], began)
				}
				shard.Finish(h.clock(), c, nil, wire.Errorf(wire.CodeTimeout, "a page did not come in time"))
				return
			}
			w.inspectShelf(c, found)
			run()
		})
	})
}

// runWorkerLazily is runWorker for a kind that may be lazy, and so may lack the values of its tasks.
func (h *host) runWorkerLazily(c *hosting.Call, shard *hosting.Shard) {
	if !c.Kind().Lazy {
		h.runWorker(c, shard)
		return
	}
	words := append(strings.Fields(string(c.Request.Body)), "", "")
	h.await(shard, c, func() *hosting.Miss { return c.NeedEvents(words[1]) }, func(bool) {
		h.runLazily(shard, c, func() { h.runWorker(c, shard) })
	})
}

// browseShelf returns a read of a few neighbours on the shelf, which can be tried again after each miss.
func (w *world) browseShelf(c *hosting.Call, found map[int][]byte) func() *hosting.Miss {
	from := w.IntN(shelfSize)
	to, scans := min(from+pick(w, 1, 3, 12), shelfSize), !w.oneIn(3)
	left := hosting.Range{From: shelfKey(from), To: shelfKey(to), Reverse: w.oneIn(2)}
	for i := from; i < to; i++ {
		found[i] = nil
	}
	return func() (miss *hosting.Miss) {
		for ; !scans && from < to; from++ {
			if found[from], _, miss = c.Read(shelfKey(from)); miss != nil {
				return miss
			}
		}
		for scans {
			key, value, ok, miss := c.First(left)
			if !ok {
				return miss
			}
			if found[int(key[1]-'0')*10+int(key[2]-'0')] = value; left.Reverse {
				left.To = key
			} else {
				left.From = key + "\x00"
			}
		}
		return nil
	}
}

func firstMiss(c *hosting.Call, r hosting.Range) *hosting.Miss {
	for {
		key, _, ok, miss := c.First(r)
		if !ok {
			return miss
		}
		r.From = key + "\x00"
	}
}

func (w *world) inspectShelf(c *hosting.Call, found map[int][]byte) {
	stored, _ := c.Get(shelfIndexKey)
	index := append(bytes.Clone(stored), make([]byte, shelfSize-len(stored))...)
	for i, version := range index {
		if value, read := found[i]; read && !bytes.Equal(value, shelfValue(i, version)) {
			w.failf("wrong read: %s finds %d bytes under %s, which are not version %d", c.Request.Id, len(value), shelfKey(i), version)
		}
	}
}
