package host

import (
	"bytes"
	"container/heap"
	"slices"
	"time"

	planning "berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/wire"
)

// The receipts of work that Berth repeats do not expire by time alone, since no time is long enough: see journal/repeated-work.md.
// Each piece of work has slots of its own, which begin with a mark that names it. When such a slot would expire, its actor asks
// the work's actor whether that is still owed, and keeps the slot for as long again unless it hears that it is not.

const (
	// workMark, and a wire.Request.Work, is the first key in such a slot. No UTF-8 has it.
	workMark = "\xff"
	// maxQuestions bounds those that an actor has under way.
	maxQuestions = 512
	// receiptMemory is about what one receipt takes, in bytes.
	receiptMemory = 64
)

// lasting is what an actor remembers of those slots.
type lasting struct {
	index  map[digest]slotUse
	queue  lastingQueue // those that are not being asked about
	asking []*outcalls
	count  int           // how many receipts take as much memory
	allDue time.Duration // the age by which each has been due for its first question
}

type lastingSlot struct {
	spentSlot
	work  string
	keys  []digest
	askAt time.Duration // an age
}

func (l *lastingSlot) weight() int { return len(l.keys) + 1 + len(l.work)/receiptMemory }

// lastingQueue is a heap, by askAt.
type lastingQueue []*lastingSlot

func (q lastingQueue) Len() int           { return len(q) }
func (q lastingQueue) Less(i, j int) bool { return q[i].askAt < q[j].askAt }
func (q lastingQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *lastingQueue) Push(x any)        { *q = append(*q, x.(*lastingSlot)) }

func (q *lastingQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last
}

// byWork divides some calls among slots, and begins each of repeated work with its mark.
func byWork(writers []*Call, visit func([]*Call)) {
	if !slices.ContainsFunc(writers, func(c *Call) bool { return len(c.Request.Work) > 0 }) {
		visit(writers)
		return
	}
	slots, places := [][]*Call{nil}, map[string]int{"": 0}
	for _, c := range writers {
		work := string(c.Request.Work)
		if _, ok := places[work]; !ok {
			places[work] = len(slots)
			slots = append(slots, []*Call{{Request: &wire.Request{IdempotencyKey: workMark + work}}})
		}
		slots[places[work]] = append(slots[places[work]], c)
	}
	for _, calls := range slots {
		visit(calls)
	}
}

// addLasting takes a slot if it is one of those, and reports whether it is.
func (r *receipts) addLasting(sl slot, use slotUse) bool {
	var added *lastingSlot
	first := true
	sl.each(func(key, _ []byte) {
		if added != nil {
			added.keys = append(added.keys, digestOf(string(key)))
		} else if work, marked := bytes.CutPrefix(key, []byte(workMark)); marked && first {
			added = &lastingSlot{spentSlot: spentSlot{sl.number, sl.size()}, work: string(work), askAt: use.expires}
		}
		first = false
	})
	if added == nil {
		return false
	}
	if r.lasting == nil {
		r.lasting = &lasting{index: map[digest]slotUse{}}
	}
	for _, key := range added.keys {
		r.lasting.index[key] = use
	}
	r.lasting.count, r.lasting.allDue = r.lasting.count+added.weight(), max(r.lasting.allDue, use.expires)
	heap.Push(&r.lasting.queue, added)
	return true
}

func (l *lasting) find(key digest) (use slotUse, ok bool) {
	if l != nil {
		use, ok = l.index[key]
	}
	return use, ok
}

// lasts reports whether a receipt or a mark is kept until its work is over.
func (r *receipts) lasts(idempotencyKey string) bool {
	if r == nil {
		return false
	}
	_, ok := r.lasting.find(digestOf(idempotencyKey))
	return ok
}

// mayShrink reports whether staying awake would free any receipts. It would not free those whose work has been found to be owed.
func (r *receipts) mayShrink(now time.Duration) bool {
	if r == nil || r.lasting == nil || now-r.born <= r.lasting.allDue {
		return r.any()
	}
	return r.count()+len(r.spent) > r.lasting.count
}

// nextQuestion returns when an actor should ask about a slot.
func (a *actor) nextQuestion() time.Duration {
	r := a.receipts
	// Questions keep an actor awake, so one whose host needs its memory asks none.
	if r == nil || r.lasting == nil || len(r.lasting.queue) == 0 || len(r.lasting.asking) == maxQuestions || a.phase != serving || a.sleepAfter == 0 {
		return never
	}
	return r.born + r.lasting.queue[0].askAt
}

// questions returns those that are under way.
func (r *receipts) questions() []*outcalls {
	if r == nil || r.lasting == nil {
		return nil
	}
	return r.lasting.asking
}

// eachQuestion lets a visit end its question.
func (r *receipts) eachQuestion(visit func(*outcalls)) {
	for _, question := range slices.Clone(r.questions()) {
		visit(question)
	}
}

// askWhatIsOwed asks about the slots that are due.
func (s *Shard) askWhatIsOwed(a *actor) {
	for a.nextQuestion() <= s.now {
		l := a.receipts.lasting
		sl, work := heap.Pop(&l.queue).(*lastingSlot), new(wire.Work)
		_ = work.UnmarshalVT([]byte(sl.work))        // a gateway refuses a question that has no key
		question := &outcalls{chain: []string{a.id}} // by which a gateway knows it for a host's
		l.asking = append(l.asking, question)
		intent := planning.Intent{Op: wire.Op_CALL, Key: work.Key, Method: wire.OwedMethod, Body: []byte(sl.work), NoCreate: true}
		s.beginOutcall(question, a, intent, func(reply *wire.Reply) {
			l.asking = slices.DeleteFunc(l.asking, func(other *outcalls) bool { return other == question })
			s.hearOfWork(a, sl, reply)
		})
		s.pursue(question)
	}
}

// hearOfWork frees a slot if its work is over, or that work's actor has been destroyed.
func (s *Shard) hearOfWork(a *actor, sl *lastingSlot, reply *wire.Reply) {
	r, l := a.receipts, a.receipts.lasting
	// A key that has never had an actor here may yet be imported, with its work.
	if destroyed := reply.Error.GetCode() == wire.CodeNotFound && reply.Binding.GetDestroyed(); string(reply.Body) != "false" && !destroyed {
		sl.askAt = s.now - r.born + receiptLife[kept]
		heap.Push(&l.queue, sl)
		return
	}
	for _, key := range sl.keys {
		if l.index[key].slot == sl.number { // a later slot may have the same mark
			delete(l.index, key)
		}
	}
	r.spent, s.receipts, a.tidy = append(r.spent, sl.spentSlot), s.receipts-sl.weight(), false
	if l.count -= sl.weight(); l.count == 0 {
		r.lasting = nil
	}
}
