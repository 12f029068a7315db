package host

import (
	"container/list"
	"math"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// The table of a lazy actor has only some of its keys. Its cache says which: the ranges, called spans, of which the table has
// every entry. Only there does the lack of an entry mean that a key is absent. The typed state is in no span, and always known.
//
// A span is evicted only once its last write has been acknowledged. So the home's disks are right about all that lies outside
// the spans. pages.go reads that. See journal/loading-on-demand.md.

const (
	// About how much memory a span and an entry take besides their keys and values.
	spanOverhead, cachedOverhead = 256, 96
	// A span that writes have made larger than this is split, so that it can be evicted in parts.
	maxSpan = 64 << 10
	// maxEvicted bounds the bytes that one step evicts.
	maxEvicted = 4 << 20
	// A page stays for so long whatever the budget, or it could be evicted before the handler that waits for it has run.
	shortestStay = 20 * time.Millisecond
	// A span of one tiny entry takes about so many times the memory that the entry takes of a page.
	spanBytesPerPageByte = 12

	firstKey = "\x00"
)

// endOfKeys sorts after every key that a home stores.
var endOfKeys = strings.Repeat("\xff", wire.MaxEntryKey)

// Range is the keys from From up to, and not including, To. If To is empty it has no end.
type Range struct {
	From, To string
	Reverse  bool // it is read from its end
}

type span struct {
	cache     *cache
	from, to  string
	bytes     int
	writtenIn uint64 // the Save with its last write
	readAt    time.Duration
	place     *list.Element // in shardCache.clean, or nil while that Save is unacknowledged
}

// cache is what one generation knows of its keys. An actor that has all of them for good has none.
type cache struct {
	shard *shardCache
	table *table         // nil once the generation has ended
	spans ordered[*span] // by their ends
	dirty []*span
	bytes int

	evictions uint64 // of spans that have been written

	// Where the last page ended, and how much to ask for if the next begins there.
	edge   string
	ahead  int
	hopped bool // it ended at a small span, so the edge is beyond that
}

// shardCache is the budget that the caches of a shard's actors share.
type shardCache struct {
	clean        list.List // of spans; the least recently used is first
	ended        []*cache  // whose spans are yet to be taken out of that
	bytes, limit int
}

// CachedBytes returns about how much memory the shard's lazy actors take for their keys.
func (s *Shard) CachedBytes() int { return s.cache.bytes }

// LimitCache replaces Config.CacheBytes for this shard.
func (s *Shard) LimitCache(bytes int) { s.cache.limit = bytes }

// open begins the cache of an actor that has loaded all of its keys, or none.
func (sc *shardCache) open(t *table, whole bool, now time.Duration) *cache {
	k := &cache{shard: sc, table: t}
	if whole {
		sp := k.add(firstKey, endOfKeys, now)
		for key, value := range t.all() {
			if key != "" {
				sp.grow(cachedSize(key, value))
			}
		}
	}
	return k
}

func cachedSize(key string, value []byte) int { return len(key) + len(value) + cachedOverhead }

func (sp *span) grow(bytes int) {
	sp.bytes += bytes
	sp.cache.bytes += bytes
	sp.cache.shard.bytes += bytes
}

func (k *cache) add(from, to string, now time.Duration) *span {
	sp := &span{cache: k, from: from, to: to, readAt: now}
	sp.place = k.shard.clean.PushBack(sp)
	sp.grow(spanOverhead + 2*len(from))
	k.spans.put(to, sp)
	return sp
}

// find returns the span that has a key, or nil.
func (k *cache) find(key string) *span {
	if e, ok := k.spans.after(key); ok && e.value.from <= key && k.table != nil {
		return e.value
	}
	return nil
}

// knows reports whether the table is right about a key.
func (k *cache) knows(key string) bool {
	return k == nil || key == "" || len(key) >= wire.MaxEntryKey || k.find(key) != nil
}

// reach returns how far a range is known from where its reading starts. If it is not known there, that is the gap to read.
func (k *cache) reach(r Range) (known Range, ok bool) {
	if k.table == nil {
		return r, false
	}
	next, more := k.spans.after(r.From)
	if r.Reverse {
		next, more = k.spans.ceiling(r.To)
	}
	sp := next.value
	switch {
	case more && (sp.from <= r.From || r.Reverse && sp.from < r.To):
		if sp.place != nil {
			k.shard.clean.MoveToBack(sp.place)
		}
		return Range{max(r.From, sp.from), min(r.To, sp.to), r.Reverse}, true
	case r.Reverse:
		earlier, _ := k.spans.before(r.To)
		r.From = max(r.From, earlier.key)
	case more:
		r.To = min(r.To, sp.from)
	}
	return r, false
}

// fill takes a page of a range that no span touches.
func (k *cache) fill(from, to string, entries []*wire.Entry, now time.Duration) {
	sp := k.add(from, to, now)
	for _, e := range entries {
		key := string(e.Key[1:])
		k.table.put(key, present(e.Value))
		sp.grow(cachedSize(key, e.Value))
	}
}

// apply makes some writes the actor's own, and keeps them until a Save is acknowledged.
func (k *cache) apply(w *writes, save uint64) {
	for key, value := range w.all() {
		old, existed := k.table.get(key)
		setOrDelete(k.table, key, value)
		if key == "" {
			continue
		}
		sp := k.find(key)
		if sp == nil {
			to := key + "\x00"
			sp = k.add(to[:len(key)], to, 0)
		}
		k.pin(sp, save)
		if existed {
			sp.grow(-cachedSize(key, old))
		}
		if value != nil {
			sp.grow(cachedSize(key, value))
		}
		if sp.bytes > maxSpan {
			k.split(sp)
		}
	}
}

func (k *cache) pin(sp *span, save uint64) {
	if sp.writtenIn = save; sp.place != nil {
		k.shard.clean.Remove(sp.place)
		sp.place, k.dirty = nil, append(k.dirty, sp)
	}
}

// split makes a span of the first entries of one that has been written, unless it has only one.
func (k *cache) split(sp *span) {
	bytes := 0
	e, ok := k.table.ceiling(sp.from)
	for ; ok && e.key < sp.to && bytes < maxSpan/2; e, ok = k.table.after(e.key) {
		bytes += cachedSize(e.key, e.value)
	}
	if ok && e.key < sp.to {
		first := k.add(sp.from, e.key, 0)
		k.pin(first, sp.writtenIn)
		first.grow(bytes)
		sp.from = e.key
		sp.grow(-bytes)
	}
}

// neverSaved is the Save of writes that end with their generation.
const neverSaved = math.MaxUint64

// acknowledged lets go of the spans whose writes the home now has.
func (k *cache) acknowledged(save uint64, now time.Duration) {
	k.dirty = slices.DeleteFunc(k.dirty, func(sp *span) bool {
		if sp.writtenIn <= save {
			sp.place = k.shard.clean.PushBack(sp)
		}
		return sp.place != nil
	})
	if len(k.dirty) == 0 && cap(k.dirty) > maxPage {
		k.dirty = nil
	}
	k.shard.trim(now)
}

// close follows the end of the generation.
func (k *cache) close() {
	if k != nil {
		k.shard.bytes -= k.bytes
		k.table, k.dirty, k.shard.ended = nil, nil, append(k.shard.ended, k)
	}
}

// trim evicts spans until the shard is within its budget, or one step has done enough.
func (sc *shardCache) trim(now time.Duration) {
	work := 0
	for ; len(sc.ended) > 0 && work < maxEvicted; work += spanOverhead {
		if first, ok := sc.ended[0].spans.ceiling(""); ok {
			first.value.forget()
		} else {
			sc.ended[0], sc.ended = nil, sc.ended[1:]
		}
	}
	for sc.bytes > sc.limit && work < maxEvicted && sc.clean.Len() > 0 {
		sp := sc.clean.Front().Value.(*span)
		if now < sp.readAt+shortestStay {
			return
		}
		work += sp.bytes
		sp.evict()
	}
}

func (sp *span) evict() {
	if sp.writtenIn != 0 {
		sp.cache.evictions++
	}
	sp.cache.table.deleteRange(sp.from, sp.to)
	sp.grow(-sp.bytes)
	sp.forget()
}

// smallBeyond returns the span that a scan from some point gets to first, and its near and far ends. It returns nil if there is none,
// or if to read that again would take longer than a round trip.
func (k *cache) smallBeyond(at string, reverse bool) (_ *span, near, far string) {
	e, ok := k.spans.after(at)
	if reverse {
		if e, ok = k.spans.ceiling(at); !ok || e.value.from >= at {
			e, ok = k.spans.before(at)
		}
	}
	switch sp := e.value; {
	case !ok || sp.bytes > wire.SmallEntry:
		return nil, "", ""
	case reverse:
		return sp, min(at, sp.to), sp.from
	default:
		return sp, max(at, sp.from), sp.to
	}
}

// clearWay evicts about a page of the small spans that follow a gap, and returns the gap that is left. Each key that was written
// unread is a span of its own, so a scan over those would otherwise take a round trip for each.
func (k *cache) clearWay(gap Range, pageBytes int, now time.Duration) Range {
	end := &gap.To
	if gap.Reverse {
		end = &gap.From
	}
	for room := spanBytesPerPageByte * pageBytes; room > 0; {
		sp, _, far := k.smallBeyond(*end, gap.Reverse)
		if sp == nil || sp.place == nil || sp.readAt != 0 && now < sp.readAt+shortestStay {
			break
		}
		room, *end = room-sp.bytes, far
		sp.evict()
	}
	return gap
}

func (sp *span) forget() {
	sp.cache.spans.delete(sp.to)
	if sp.place != nil {
		sp.cache.shard.clean.Remove(sp.place)
	}
}

// applyWrites makes a call's writes the actor's own. They are yet to join the backlog.
func (a *actor) applyWrites(w *writes) {
	switch {
	case a.cache == nil:
		w.applyTo(a.state)
	case a.work.unsaved:
		a.cache.apply(w, neverSaved)
	case a.work.backlog.empty():
		a.cache.apply(w, a.latestSave()+a.journal.ahead()+1+a.journal.behind())
	default:
		a.cache.apply(w, a.latestSave()+a.journal.behind())
	}
}

// memory is about how much an awake actor's state takes.
func (a *actor) memory() int64 {
	if a.cache == nil {
		return a.size.State
	}
	typed, _ := a.state.get("")
	return int64(a.cache.bytes + len(typed))
}
