package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Bulky questions take turns: large Saves, and Loads of more than a first page. Sent all at
// once, they would queue ahead of leases and small calls, and then all be sent again for being late.
const (
	minBulk = 32 << 10
	// No bulky question is asked while this much is unanswered.
	bulkWindow = 512 << 10
)

// bulk is a shard's bulky questions.
type bulk struct {
	waiting []*actor // oldest first; some may have ceased to wait
	asked   int      // bytes
}

// question tells one of an actor's bulky questions from the next. All the pages of a load count as one.
type question struct {
	saved uint64
	bytes int // 0 if the actor has none
}

func (a *actor) bulkyQuestion() question {
	switch w := a.work; {
	case w.uncopied.page != nil:
	case a.phase == loading && len(w.load.from) > 0:
		return question{bytes: wire.PageBytes}
	case w.saving != nil && w.savingBytes >= minBulk:
		return question{w.saving.Seq - 1, w.savingBytes}
	}
	return question{}
}

// timeout is how long an answer may take before the question is repeated.
func (q question) timeout() time.Duration {
	return resendEvery * time.Duration(1+min(q.bytes/wire.PageBytes, 3))
}

// favorOldestJournal has a journal whose turn has come change places with the one that has been staging, or applying, for longest.
// If journals shared the turns evenly they would all end together, and perhaps all too late. Other questions keep their places.
func (b *bulk) favorOldestJournal() {
	isJournal := func(a *actor) bool { return a.work != nil && a.work.inLine && a.work.savingStep != noStep }
	if !isJournal(b.waiting[0]) {
		return
	}
	oldest := 0
	for i, a := range b.waiting {
		if isJournal(a) && a.work.phaseBegan < b.waiting[oldest].work.phaseBegan {
			oldest = i
		}
	}
	b.waiting[0], b.waiting[oldest] = b.waiting[oldest], b.waiting[0]
}

// lineUp replaces an actor's bulky question, and asks those whose turn has come.
func (s *Shard) lineUp(a *actor, q question) {
	w := a.work
	if q == w.bulky {
		return
	}
	if !w.inLine {
		s.bulk.asked -= w.bulky.bytes
	}
	if w.bulky, w.inLine = q, q.bytes > 0; w.inLine {
		s.bulk.waiting = append(s.bulk.waiting, a)
	}
	for len(s.bulk.waiting) > 0 && s.bulk.asked < bulkWindow {
		s.bulk.favorOldestJournal()
		next := s.bulk.waiting[0]
		s.bulk.waiting[0], s.bulk.waiting = nil, s.bulk.waiting[1:]
		if w := next.work; w != nil && w.inLine {
			w.inLine = false
			s.bulk.asked += w.bulky.bytes
			s.ask(next)
		}
	}
}
