package host

import (
	"encoding/binary"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Receipts expire by their actor's age, and a caller knows only how long ago it sent a call. An actor that has slept since, or had
// no host, still has all its receipts of that time. So one of its notes lists the minutes of its age in which it last saved
// receipts that may be asked for again, each with the minute of the wall clock by which it had.

const (
	forgottenKey = ""
	minutesSize  = 8 // of the two, in that note
)

const mayBeForgotten = "this call was sent long ago and may have taken effect then, but its target no longer remembers, so it has not been made again: catch this error, and ask the actor what it has done"

// expiredMinute reports whether some receipts may have expired that the first pair of a list stands for.
func (s *Shard) expiredMinute(a *actor, list []byte) bool {
	return len(list) >= minutesSize && time.Duration(binary.BigEndian.Uint32(list))*time.Minute+receiptLife[kept] <= s.now-a.receipts.born
}

// noteKept comes with each Save of such receipts.
func (s *Shard) noteKept(a *actor) {
	age := binary.BigEndian.AppendUint32(nil, uint32((s.now-a.receipts.born)/time.Minute))
	old, _ := a.note(forgottenKey)
	list := old.data
	if last := len(list) - minutesSize; last >= 0 && slices.Equal(list[last:][:len(age)], age) {
		list = list[:last]
	}
	for len(list) > minutesSize && s.expiredMinute(a, list[minutesSize:]) {
		list = list[minutesSize:]
	}
	list = binary.BigEndian.AppendUint32(slices.Concat(list, age), uint32(wire.Millis(s.cfg.Wall())/millis(time.Minute)+1))
	if !slices.Equal(list, old.data) {
		a.setNote(forgottenKey, note{data: list})
	}
}

// mayHaveForgotten reports whether a call may have had a receipt that has expired, or must be refused as if so.
func (s *Shard) mayHaveForgotten(c *Call) bool {
	if unheard := c.Request.UnheardMs; unheard == 0 || unheard == onlyReads {
		return unheard == onlyReads
	}
	now := wire.Millis(s.cfg.Wall())
	sent := (now - min(c.Request.UnheardMs, now)) / millis(time.Minute)
	saved, _ := c.actor.note(forgottenKey)
	for list := saved.data; s.expiredMinute(c.actor, list); list = list[minutesSize:] {
		if uint64(binary.BigEndian.Uint32(list[minutesSize/2:])) >= sent { // a minute to spare, since a receipt is not renewed at every repeat
			return true
		}
	}
	return false
}

// onlyReads is the UnheardMs of a call that may not write at all, and nor may those that it leads to.
const onlyReads = 1 << 53

// unheardToPass returns the UnheardMs of a handler's calls. If its own writes would be refused, so must theirs be,
// or half of its work would be done.
func (s *Shard) unheardToPass(c *Call) uint64 {
	if s.wasAnswered(c) || s.mayHaveForgotten(c) {
		return onlyReads
	}
	return c.Request.UnheardMs
}

// effectToTell says to a call's sender whether the receipts that a repeat would need are fresh.
func (c *Call) effectToTell() wire.Reply_Effect {
	switch {
	case !c.mayRecur():
		return 0
	case c.effect:
		return wire.Reply_KEPT
	}
	return c.led
}
