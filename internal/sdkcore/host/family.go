package host

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"
	"strconv"
	"time"

	"berth.dev/berth/internal/wire"
)

// A call's family is all the calls that differ from it only in their IDs and numbers, or in those of the calls that led to them.
// Giving a call an ID changes its idempotency key, and nothing says which of a family's numbers stands for which of its IDs.
// So all the calls of a family that write must be named alike: the first decides, and the target refuses one that differs.
// Without that, a handler that ran on both sides of the deploy that names its call would write twice.
//
// A family is known by the key of its first call with no ID. Nearly every call is that one, and sends and saves nothing more.
//
// Another body changes a call's key too. The target refuses that if the call has an ID, or comes of one that has.

// innerKeyLength tells the keys of actors' calls from those of clients, which a node has made shorter.
const innerKeyLength = 2 * sha256.Size

// nameLength is how much of one of Family.Bodies stands for a named call whatever its body.
const nameLength = 24

// familyOf returns that of a new call, or nil if the call's own key stands for it. which is as identify returned it.
func (from callOrigin) familyOf(to callIdentity, which, key string) *wire.Family {
	if from.family == nil && which == "0" {
		return nil
	}
	family := &wire.Family{Key: from.actor.innerKey(cmp.Or(from.family.GetKey(), from.key), to, "0"), Named: from.family.GetNamed() << 1, Bodies: from.family.GetBodies()}
	if name := from.nameOf(to, which); name != "" {
		family.Named, family.Bodies = family.Named|1, family.Bodies+(name[:nameLength] + key)[:wire.NamedBodyLength]
	}
	return family
}

// nameOf returns what stands for a call with an ID whatever its body, and nothing for any other.
func (from callOrigin) nameOf(to callIdentity, which string) string {
	if which[0] != '=' {
		return ""
	}
	return from.actor.innerKey(from.key, callIdentity{key: to.key, method: to.method}, which)
}

// A mark is a receipt with no reply. namedMark says that a call of a family has written, with an ID somewhere in its chain.
func namedMark(family string) string { return "=" + family[:min(len(family), 24)] }

// namingMark says that a call of a family has written, and exactly which calls of its chain had IDs.
func namingMark(family string, named uint32) string {
	return namedMark(family) + "/" + strconv.FormatUint(uint64(named), 10)
}

// bodyMark says that a named call has written, or led to a write. Given all of one of Family.Bodies, it says with which body.
func bodyMark(body []byte) string { return "#" + string(body) }

func bodiesOf(family *wire.Family) iter.Seq[[]byte] {
	bodies := family.GetBodies()
	return slices.Chunk([]byte(bodies[len(bodies)%wire.NamedBodyLength:]), wire.NamedBodyLength)
}

const (
	namedOtherwise = "an identical call has taken effect, and only one of the two has an ID, so Berth cannot tell whether this one repeats it and has not run it: ask the actor what it has done"
	anotherBody    = "a call with this ID has taken effect with another body, so this one has not run: send the same body in every run, with no time or random number in it, and give other work another ID"
)

// mayBeDone refuses a call whose work may have been done.
func mayBeDone(detail string) *wire.Error {
	return &wire.Error{Code: wire.CodeKeyReused, Detail: detail, Maybe: true}
}

// remembers reports whether an actor that is at work has a receipt or a mark, saved or not.
func (a *actor) remembers(key string, now time.Duration) bool {
	_, saved := a.receipts.find(key, now)
	unsaved := a.work.pending.get(key)
	return saved || unsaved != nil && unsaved.effect || a.work.backlog.marks[key]
}

// clash finds whether a call has written that may be the same work as this one, under another key. The mark stands for that call.
func (c *Call) clash(now time.Duration) (mark, detail string) {
	m, has := c.Request, func(key string) bool { return c.actor.remembers(key, now) }
	switch family, named := cmp.Or(m.Family.GetKey(), m.IdempotencyKey), m.Family.GetNamed(); {
	case named != 0 && (has(family) || has(namingMark(family, 0))):
		return namingMark(family, 0), namedOtherwise
	case has(namedMark(family)) && (named == 0 || !has(namingMark(family, named))):
		return namedMark(family), namedOtherwise
	}
	for body := range bodiesOf(m.Family) {
		if mark := bodyMark(body[:nameLength]); has(mark) && !has(bodyMark(body)) {
			return mark, anotherBody
		}
	}
	return "", ""
}

// refuseClash settles the first queued call if it clashes with another, and reports whether it does.
func (s *Shard) refuseClash(c *Call) bool {
	if len(c.Request.IdempotencyKey) != innerKeyLength {
		return false
	}
	mark, detail := c.clash(s.now)
	if mark == "" {
		return false
	}
	if s.wantsRenewal(c, mark) {
		c.actor.work.backlog.addMarks(c, kept, mark)
	}
	s.hold(c.actor.work.queued.pop(), nil, mayBeDone(detail))
	s.flush(c.actor)
	return true
}

// marksOf returns those that a call leaves if it writes. They last as long as its own receipt.
func marksOf(family *wire.Family) []string {
	if family == nil {
		return nil
	}
	marks := []string{namingMark(family.Key, family.Named)}
	if family.Named != 0 {
		marks = append(marks, namedMark(family.Key))
	}
	for body := range bodiesOf(family) {
		marks = append(marks, bodyMark(body[:nameLength]), bodyMark(body))
	}
	return marks
}

func (b *backlog) addMarks(of *Call, class int, marks ...string) {
	for _, mark := range marks {
		if b.marks == nil {
			b.marks = map[string]bool{}
		}
		b.marks[mark] = true
		b.writers[class] = append(b.writers[class], &Call{Request: &wire.Request{IdempotencyKey: mark, Work: of.Request.Work}})
		b.receiptBytes += receiptSize(mark, nil) + len(of.Request.Work)
	}
}
