package actor

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// Each type in this file holds a bag of numbers, in a way that is awkward to copy or to compare.
type bag interface {
	// cells returns the numbers, in any order, for a handler to read or change in place.
	cells() []*entrant
	fill(numbers []int)
}

// coded gives a bag its own encoding, a sorted list. Its decoder fills the bag in another order each time.
type coded[B any, P interface {
	*B
	bag
}] struct{ inner B }

func (c *coded[B, P]) cells() []*entrant  { return P(&c.inner).cells() }
func (c *coded[B, P]) fill(numbers []int) { P(&c.inner).fill(numbers) }

func (c *coded[B, P]) MarshalJSON() ([]byte, error) { return json.Marshal(numbersOf(c)) }

func (c *coded[B, P]) UnmarshalJSON(data []byte) error {
	var numbers []int
	err := json.Unmarshal(data, &numbers)
	disorder.Shuffle(len(numbers), reflect.Swapper(numbers))
	c.fill(numbers)
	return err
}

// disorder is the one source of randomness, so that a seed repeats.
var disorder *rand.Rand

func numbersOf(b bag) []int {
	numbers := []int{}
	for _, e := range b.cells() {
		numbers = append(numbers, e.Score)
	}
	slices.Sort(numbers)
	return numbers
}

func entrantsOf(numbers []int) (all []*entrant) {
	for _, n := range numbers {
		all = append(all, &entrant{n})
	}
	return all
}

type inSlice struct{ all []*entrant }

func (b *inSlice) cells() []*entrant  { return b.all }
func (b *inSlice) fill(numbers []int) { b.all = entrantsOf(numbers) }

// unsorted encodes its slice as it is, so two decodings of it encode differently.
type unsorted struct{ coded[inSlice, *inSlice] }

func (b *unsorted) MarshalJSON() ([]byte, error) {
	numbers := []int{}
	for _, e := range b.cells() {
		numbers = append(numbers, e.Score)
	}
	return json.Marshal(numbers)
}

type plainBag struct{ All []*entrant }

func (b *plainBag) cells() []*entrant  { return b.All }
func (b *plainBag) fill(numbers []int) { b.All = entrantsOf(numbers) }

type inKeys map[*entrant]bool

func (b *inKeys) cells() []*entrant {
	return slices.SortedFunc(maps.Keys(*b), func(x, y *entrant) int { return x.Score - y.Score })
}

func (b *inKeys) fill(numbers []int) {
	*b = inKeys{}
	for _, e := range entrantsOf(numbers) {
		(*b)[e] = true
	}
}

type link struct {
	entrant
	next, previous *link
}

type inRing struct {
	head  *link
	index map[int]*link // shares its values with the ring
}

func (b *inRing) cells() (all []*entrant) {
	for l := b.head; l != nil && len(all) < len(b.index); l = l.next {
		all = append(all, &l.entrant)
	}
	return all
}

func (b *inRing) fill(numbers []int) {
	b.index = map[int]*link{}
	for i, n := range numbers {
		b.index[i] = &link{entrant: entrant{n}}
	}
	for i, l := range b.index {
		l.next = b.index[(i+1)%len(numbers)]
		l.next.previous = l
	}
	b.head = b.index[0]
}

type inAtomic struct{ current atomic.Pointer[inSlice] }

func (b *inAtomic) fill(numbers []int) { b.current.Store(&inSlice{entrantsOf(numbers)}) }

func (b *inAtomic) cells() []*entrant {
	if s := b.current.Load(); s != nil {
		return s.all
	}
	return nil
}

type inValue struct{ current atomic.Value }

func (b *inValue) fill(numbers []int) { b.current.Store(entrantsOf(numbers)) }

func (b *inValue) cells() []*entrant {
	all, _ := b.current.Load().([]*entrant)
	return all
}

type inClosure struct{ get func() []*entrant }

func (b *inClosure) cells() []*entrant {
	if b.get == nil {
		return nil
	}
	return b.get()
}

func (b *inClosure) fill(numbers []int) {
	all := entrantsOf(numbers)
	b.get = func() []*entrant { return all }
}

// equipped has what a decoder may set up beside the data.
type equipped struct {
	inSlice
	mu      *sync.Mutex
	room    *channel
	changed chan struct{} `json:"-"`
}

func (b *equipped) fill(numbers []int) {
	b.inSlice.fill(numbers)
	b.mu, b.room, b.changed = new(sync.Mutex), allChannels[0], make(chan struct{})
}

// ranked has values that are not equal to themselves.
type ranked struct {
	inSlice
	less func(x, y int) bool
	mean float64
}

func (b *ranked) fill(numbers []int) {
	b.inSlice.fill(numbers)
	b.less, b.mean = func(x, y int) bool { return x < y }, math.NaN()
}

// anyBag is every bag with its encoding.
var anyBag = []func() bag{
	func() bag { return new(plainBag) },
	func() bag { return new(unsorted) },
	func() bag { return new(coded[inSlice, *inSlice]) },
	func() bag { return new(coded[inKeys, *inKeys]) },
	func() bag { return new(coded[inRing, *inRing]) },
	func() bag { return new(coded[inAtomic, *inAtomic]) },
	func() bag { return new(coded[inValue, *inValue]) },
	func() bag { return new(coded[inClosure, *inClosure]) },
	func() bag { return new(coded[equipped, *equipped]) },
	func() bag { return new(coded[ranked, *ranked]) },
}

// twoBags is a state of the two kinds of bag that bagKinds names.
type twoBags struct{ bags [2]bag }

var bagKinds [2]int

func (s *twoBags) MarshalJSON() ([]byte, error) { return json.Marshal(s.bags) }

func (s *twoBags) UnmarshalJSON(data []byte) error {
	s.bags = [2]bag{anyBag[bagKinds[0]](), anyBag[bagKinds[1]]()}
	return json.Unmarshal(data, &s.bags)
}

func (s *twoBags) String() string { return fmt.Sprint(numbersOf(s.bags[0]), numbersOf(s.bags[1])) }

func someNumbers() []int { return disorder.Perm(9)[:disorder.IntN(5)] }

// A call fails and saves nothing, or the next handler finds what it left. A read neither fails nor writes.
func TestRandomChangesOfAwkwardStatesAreKeptOrRefused(t *testing.T) {
	for pair := range len(anyBag) * len(anyBag) {
		disorder, bagKinds = rand.New(rand.NewPCG(uint64(pair), 0)), [2]int{pair / len(anyBag), pair % len(anyBag)}
		first := &twoBags{[2]bag{anyBag[bagKinds[0]](), anyBag[bagKinds[1]]()}}
		first.bags[0].fill(someNumbers())
		first.bags[1].fill(someNumbers())
		encoded, _ := json.Marshal(first)
		saved, want, kept := string(encoded), first.String(), 0
		for range 60 {
			var found, left string
			reads := disorder.IntN(3) == 0
			after, err := change(t, saved, func(s *twoBags) {
				found = s.String()
				switch b := s.bags[disorder.IntN(2)]; {
				case reads:
				case len(b.cells()) > 0 && disorder.IntN(2) == 0:
					b.cells()[disorder.IntN(len(b.cells()))].Score += 10
				default:
					b.fill(someNumbers())
				}
				left = s.String()
			})
			if found != want {
				t.Errorf("%T and %T: a handler left %s, and the next found %s", first.bags[0], first.bags[1], want, found)
				break
			}
			if reads && (after != "" || err != nil) {
				t.Errorf("%T and %T: a read of %s saved %q, %v", first.bags[0], first.bags[1], saved, after, err)
				break
			}
			if err == nil {
				want = left
			}
			if after != "" {
				saved = after
				kept++
			}
		}
		if kept == 0 && !t.Failed() {
			t.Errorf("%T and %T: no change was saved", first.bags[0], first.bags[1])
		}
	}
}
