package gateway

import (
	"iter"
	"slices"
)

const recentRequests = 256

// pending holds the requests under way, by number. Numbers are consecutive, and most requests end within milliseconds.
// So the newest are in a ring, where finding one is a single cache miss. A map takes four.
type pending struct {
	recent [recentRequests]*request // by number, modulo the length
	older  map[uint64]*request      // those whose place in the ring a later request has taken
	inRing int
}

func (p *pending) add(r *request) {
	slot := &p.recent[r.number%recentRequests]
	if old := *slot; old != nil {
		p.older[old.number] = old
	} else {
		p.inRing++
	}
	*slot = r
}

// get returns nil if no request under way has that number.
func (p *pending) get(number uint64) *request {
	if r := p.recent[number%recentRequests]; r != nil && r.number == number {
		return r
	}
	return p.older[number]
}

func (p *pending) remove(r *request) {
	if slot := &p.recent[r.number%recentRequests]; *slot == r {
		*slot = nil
		p.inRing--
	} else {
		delete(p.older, r.number)
	}
}

func (p *pending) count() int { return p.inRing + len(p.older) }

// all yields the requests in no particular order. None may be added or removed meanwhile.
func (p *pending) all() iter.Seq2[uint64, *request] {
	return func(yield func(uint64, *request) bool) {
		for _, r := range &p.recent {
			if r != nil && !yield(r.number, r) {
				return
			}
		}
		for number, r := range p.older {
			if !yield(number, r) {
				return
			}
		}
	}
}

// numbers lists those of the requests, oldest first.
func (p *pending) numbers() []uint64 {
	numbers := make([]uint64, 0, p.count())
	for number := range p.all() {
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	return numbers
}
