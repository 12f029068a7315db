package lead

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// runReads makes the reads that wait, and returns how to finish them.
func (s *stage) runReads() (finish func()) {
	reads := s.beside
	s.beside = nil
	for _, r := range reads {
		r.Run(s.Now)
	}
	return func() {
		for _, r := range reads {
			s.Finish(r)
		}
	}
}

func (s *stage) commitOpen() {
	s.propose()
	for len(s.proposed) > 0 {
		s.commit()
	}
}

// fetch returns a Fetch of some placements that has been begun.
func (s *stage) fetch(keys ...string) *Fetch {
	f := &Fetch{Done: func() {}, Wants: func() {
		for _, key := range keys {
			s.Want(Placements, key)
		}
	}}
	s.Fetch(f)
	return f
}

func TestAFetchedRecordIsNotReadAgain(t *testing.T) {
	s := begin(t)
	s.put("a", 1)
	s.commitOpen()
	f := s.fetch("a", "a", "b")
	s.runReads()()
	s.put("other", 2)
	s.commitOpen()
	s.Reader = nil
	s.With(f, func() {
		s.reads("a", 1)
		s.reads("b", 0)
	})
}

func TestAFetchedRecordNeverHidesAWrite(t *testing.T) {
	for _, batches := range []uint32{0, math.MaxUint32 - 2, math.MaxUint32 - 1, math.MaxUint32} {
		s := begin(t)
		s.writes.proposed, s.writes.committed = batches, batches
		s.put("before", 1)
		f := s.fetch("before", "after", "a")
		finish := s.runReads()
		s.put("after", 2)
		s.commitOpen()
		finish()
		s.runReads()() // of "before", which was not wanted until it had committed
		s.With(f, func() {
			s.reads("before", 1)
			s.reads("after", 2)
			s.reads("a", 0)
		})

		s.Erase(Placements, "b", "c") // which shows only once it is durable
		f = s.fetch("before")
		s.runReads()()
		s.commitOpen()
		s.With(f, func() { s.reads("before", 0) })
	}
}

func TestAFetchedStateIsDroppedAfterAnyWriteToIt(t *testing.T) {
	id, other := strings.Repeat("i", wire.IDLength), strings.Repeat("o", wire.IDLength)
	for name, c := range map[string]struct {
		write func(*stage)
		kept  bool
	}{
		"another's entry":   {func(s *stage) { s.Write(kv.Put, States, other, []byte("k"), nil) }, true},
		"another's erasure": {func(s *stage) { s.Erase(States, other+"a", other+"b") }, true},
		"an entry":          {func(s *stage) { s.Write(kv.Put, States, id, []byte("k"), nil) }, false},
		"a record":          {func(s *stage) { s.Delete(States, id+"k") }, false},
		"an erasure":        {func(s *stage) { s.Erase(States, id+"a", id+"b") }, false},
		"a wider erasure":   {func(s *stage) { s.Erase(States, strings.Repeat("a", wire.IDLength), other) }, false},
	} {
		for _, first := range []bool{true, false} {
			s := begin(t)
			if first {
				c.write(s)
			}
			f := &Fetch{Wants: func() { s.WantOfState(id+"page", func() any { return 1 }) }, Done: func() {}}
			s.Fetch(f)
			s.runReads()()
			if !first {
				c.write(s)
			}
			s.commitOpen()
			s.With(f, func() {
				if kept := s.OfState(id+"page") != nil; kept != c.kept {
					t.Errorf("%s, written first: %v; the page is kept: %v", name, first, kept)
				}
			})
		}
	}
}

func TestAFetchGoesOnToTheRecordsThatOthersName(t *testing.T) {
	s, done := begin(t), 0
	s.PutValue(Bindings, "a", []byte("b"))
	s.put("b", 7)
	s.commitOpen()
	s.Fetch(&Fetch{
		Until: s.Now + time.Second,
		Wants: func() {
			if s.Want(Bindings, "a") {
				next, _ := s.Read(Bindings, "a")
				s.Want(Placements, string(next))
			}
		},
		Done: func() {
			done++
			s.Reader = nil
			s.reads("b", 7)
		},
	})
	s.runReads()()
	s.Now += time.Minute // only the first round can be late
	if s.runReads()(); done != 1 || len(s.beside) != 0 {
		t.Errorf("after two rounds it was done %d times, and wants %d more reads", done, len(s.beside))
	}
}

func TestAnotherTermsReadIsIgnored(t *testing.T) {
	old := begin(t)
	old.Beside(func() {}, func() { t.Error("a term that had ended went on") })
	begin(t).Finish(old.beside[0])
}

func TestNoWriteIsMissedWhenKeysShareASlot(t *testing.T) {
	w, random, last := &writeTimes{slots: make([]writeSlot, 4)}, rand.New(rand.NewPCG(1, 2)), map[string]uint32{}
	trusted := 0
	for range 10_000 {
		key, batches := fmt.Sprint(random.IntN(20)), w.proposed-min(w.proposed, random.Uint32N(8))
		if !w.since(batches, Placements, key) {
			if trusted++; last[key] > batches {
				t.Fatalf("batch %d wrote %s, which passes for unchanged since %d", last[key], key, batches)
			}
		}
		w.note(Placements, key)
		last[key] = w.proposed + 1
		w.proposed += random.Uint32N(2)
	}
	if trusted < 2000 {
		t.Errorf("only %d of 10,000 were trusted", trusted)
	}
}
