package host

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// A call's key names its body. So a handler that puts the time in a body, and runs again, would write twice.
// To notice that, each call with no ID has a place: its position among its run's calls to the same actor and method.
// A call that writes takes its place, and those of the calls that led to it. A call that finds one taken by another body is displaced.
// It still runs, since its target may know the work by an ID in the body, and skip it. But if it would write it fails, and so does its outer call.
//
// Goroutines make their calls in another order in each run. So calls that are under way together share their places, and a
// displaced one tries the others. If two runs make the same calls, there is then a free place for each call that has yet to write.
//
// Work that Berth repeats gives its calls no places. An alarm that sends whatever is pending has another body in each run, and would never end.

const (
	// placeNameLength is how much of one of Request.Places stands for the place, whichever call has it.
	placeNameLength = 20
	// placeWait is how long a displaced call waits for its run to make another, whose place it can try.
	placeWait = time.Second
)

const placeTaken = "an earlier run of this request's handler has made a call that took effect, and this run sent another body in its place, which has not been saved: " +
	"send the same bodies in the same order in every run, with no time or random number in them, or give each call an ID"

// places hands out those of one run's calls to one actor and method.
type places struct {
	next, underWay int
	untried        []int // of the calls that have been under way together
}

// place is where one call stands.
type place struct {
	among    *places // nil if it has no place of its own
	position int
	outer    string // the places of the calls that led to it
	outerKey string
	to       callIdentity // with no body
	all      string       // as it is sent

	refusal *wire.Error // while it is displaced
	until   time.Duration
}

// givesPlaces reports whether a handler is that of a caller, who can be told of a failure.
func (c *Call) givesPlaces() bool {
	m := c.Request
	return m.IdempotencyKey != "" && !strings.HasPrefix(m.Method, "$") && len(m.Work) == 0
}

// takePlace follows the beginning of a call.
func (o *outcall) takePlace(outerKey, id string, to callIdentity) {
	turn, p := o.among.turn, &o.place
	if turn == nil || !turn.givesPlaces() {
		return
	}
	if p.outer, p.all = turn.Request.Places, turn.Request.Places; id != "" {
		return
	}
	p.outerKey, p.to = outerKey, callIdentity{key: to.key, method: to.method}
	if o.among.places == nil {
		o.among.places = map[callIdentity]*places{}
	}
	p.among = cmp.Or(o.among.places[p.to], new(places))
	o.among.places[p.to] = p.among
	if p.among.underWay == 0 {
		p.among.untried = p.among.untried[:0]
	}
	o.moveTo(p.among.next)
	p.among.untried = append(p.among.untried, p.position)
	p.among.next++
	p.among.underWay++
}

func (o *outcall) moveTo(position int) {
	p := &o.place
	name := o.caller.innerKey(p.outerKey, p.to, "@"+strconv.Itoa(position))
	p.position, p.all, p.refusal = position, p.outer+(name[:placeNameLength] + o.key)[:wire.PlaceLength], nil
}

// displace takes the refusal of a call one of whose places is taken.
func (o *outcall) displace(refusal *wire.Error, now time.Duration) {
	p := &o.place
	p.refusal, p.until = refusal, now
	// If the place is that of another call in the chain, only that one's caller can try another. And a run that has failed need not wait.
	if p.among != nil && int(refusal.TakenPlace) == len(p.all)/wire.PlaceLength && o.among.turn.err == nil {
		p.until += placeWait
	}
}

// findPlace moves a displaced call to a place that it may try, if there is one. The latest is the likeliest to be free.
func (o *outcall) findPlace(now time.Duration) bool {
	p := &o.place
	for now < p.until && len(p.among.untried) > 0 {
		last := len(p.among.untried) - 1
		position := p.among.untried[last]
		if p.among.untried = p.among.untried[:last]; position != p.position {
			o.moveTo(position)
			return true
		}
	}
	return false
}

// leavePlace follows the end of a call, and returns its result. One that is still displaced fails its outer call, whatever the handler returns.
func (o *outcall) leavePlace(result *wire.Reply) *wire.Reply {
	p := &o.place
	if p.among != nil {
		p.among.underWay--
	}
	if p.refusal == nil {
		return result
	}
	if c := o.among.turn; c != nil && c.running() && c.givesPlaces() {
		c.err = cmp.Or(c.err, errDisplaced(p.refusal.TakenPlace))
	}
	return &wire.Reply{Error: errDisplaced(p.refusal.TakenPlace)}
}

func errDisplaced(place uint32) *wire.Error {
	err := mayBeDone(placeTaken)
	err.TakenPlace = place
	return err
}

// placeMarks returns those that a call leaves if it writes. Its own receipt says which call has the last place, if that is its own.
func placeMarks(m *wire.Request) (marks []string) {
	for rest := m.Places; len(rest) >= wire.PlaceLength; rest = rest[wire.PlaceLength:] {
		marks = append(marks, "@"+rest[:placeNameLength])
		if !strings.HasPrefix(m.IdempotencyKey, rest[placeNameLength:wire.PlaceLength]) {
			marks = append(marks, "@"+rest[:wire.PlaceLength])
		}
	}
	return marks
}

// takenPlace returns which of the places of a call with no receipt another has taken, counting from 1, or else 0.
func (c *Call) takenPlace(now time.Duration) uint32 {
	for i, rest := uint32(1), c.Request.Places; len(rest) >= wire.PlaceLength; i, rest = i+1, rest[wire.PlaceLength:] {
		if c.actor.remembers("@"+rest[:placeNameLength], now) && !c.actor.remembers("@"+rest[:wire.PlaceLength], now) {
			return i
		}
	}
	return 0
}
