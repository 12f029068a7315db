//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"berth.dev/berth/actor"
)

// A shelf is more keys than a host loads at once, or may keep. The typed state has a letter for each, which says what it must hold.
const (
	shelfKeys = 300
	absent    = '-'
)

func shelfKey(i int) string { return fmt.Sprintf("z%03d", i) }

func (s *state) shelved(i int) []byte {
	size := []int{0, 20, 300, 300, 700, 1200, 12_000}[i%7]
	return filler(fmt.Sprintf("%s%03d%c", s.Salt, i, s.Shelf[i]), size)
}

// restock reads and writes some of the shelf, and returns what was wrong with it. The first write fills it.
func restock(c *actor.Context, s *state, writes bool) string {
	put := func(i int) {
		letter := pick(absent, 'a'+rand.N[byte](26), 'A'+rand.N[byte](26))
		if s.Shelf = s.Shelf[:i] + string(letter) + s.Shelf[min(i+1, len(s.Shelf)):]; letter == absent {
			c.Delete(shelfKey(i))
		} else {
			c.Put(shelfKey(i), s.shelved(i))
		}
	}
	if s.Shelf == "" {
		for s.Salt = s.Head; writes && len(s.Shelf) < shelfKeys; {
			put(len(s.Shelf))
		}
		return ""
	}
	for range 3 {
		row := rand.N(shelfKeys / 10)
		if writes && rand.N(3) > 0 { // it may not have been read, and the scan must then merge it with a page
			put(row*10 + rand.N(10))
		}
		i := pick(row*10+rand.N(10), rand.N(shelfKeys))
		if got, found := c.Get(shelfKey(i)); found != (s.Shelf[i] != absent) || found && !bytes.Equal(got, s.shelved(i)) {
			return fmt.Sprintf("%s should hold %q, but found is %t, with %.20q", shelfKey(i), s.Shelf[i], found, got)
		}
		if wrong := scanRow(c, s, pick(row, rand.N(shelfKeys/10))); wrong != "" {
			return wrong
		}
	}
	return ""
}

func scanRow(c *actor.Context, s *state, row int) string {
	var want, got []string
	for i := row * 10; i < row*10+10; i++ {
		if s.Shelf[i] != absent {
			want = append(want, shelfKey(i)+string(s.shelved(i)))
		}
	}
	r := actor.Range{Prefix: shelfKey(row * 10)[:3], From: pick("", shelfKey(row*10+rand.N(10))), Reverse: pick(false, true), Limit: pick(0, 0, 1, 4)}
	want = slices.DeleteFunc(want, func(entry string) bool { return r.From != "" && entry[:4] != r.From && entry[:4] > r.From == r.Reverse })
	if r.Reverse {
		slices.Reverse(want)
	}
	if r.Limit > 0 {
		want = want[:min(len(want), r.Limit)]
	}
	for key, value := range c.Range(r) {
		got = append(got, key+string(value))
	}
	if !slices.Equal(got, want) {
		return fmt.Sprintf("a scan of %+v gave %.24q, for %.24q", r, got, want)
	}
	return ""
}

// browse restocks the shelf, or else watches the last large write while earlier calls' writes are saved.
// A host that evicts a value before its home has it reads the older one only in that short time.
func browse(c *actor.Context, s *state, watch time.Duration, writes bool) string {
	if watch == 0 {
		return restock(c, s, writes)
	}
	for end := now() + watch; s.Bulk.Size > 0 && now() < end; time.Sleep(2 * time.Millisecond) {
		if got, _ := c.Get("y000"); !bytes.HasPrefix(got, []byte(s.Bulk.Head)) {
			return fmt.Sprintf("the last large write is %+v, but y000 has %.20q", s.Bulk, got)
		}
	}
	return ""
}

const bulkValue = 256 << 10

// rewrite checks the ends of the last large write, and a value between them. It may then replace them all.
func rewrite(c *actor.Context, s *state, values int) string {
	key := func(i int) string { return fmt.Sprintf("y%03d", i) }
	for _, i := range []int{0, rand.N(s.Bulk.Size + 1), s.Bulk.Size - 1, s.Bulk.Size} {
		if got, found := c.Get(key(i)); found != (0 <= i && i < s.Bulk.Size) || found && !bytes.Equal(got, filler(s.Bulk.Head+key(i), bulkValue)) {
			return fmt.Sprintf("the last large write is %+v, but for %s found is %t, with %.20q", s.Bulk, key(i), found, got)
		}
	}
	if values == 0 {
		return ""
	}
	for i := values; i < s.Bulk.Size; i++ {
		c.Delete(key(i))
	}
	for i := range values {
		c.Put(key(i), filler(s.Head+key(i), bulkValue))
	}
	s.Bulk = slot{s.Head, values}
	return ""
}

func pick[V any](from ...V) V { return from[rand.N(len(from))] }
