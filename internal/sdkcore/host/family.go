package host

import (
	"cmp"
	"crypto/sha256"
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

// innerKeyLength tells the keys of actors' calls from those of clients, which a node has made shorter.
const innerKeyLength = 2 * sha256.Size

// familyOf returns that of a new call, or nil if the call's own key stands for it. which is as identify returned it.
func (from callOrigin) familyOf(to callIdentity, which string) *wire.Family {
	if from.family == nil && which == "0" {
		return nil
	}
	family := &wire.Family{Key: from.actor.innerKey(cmp.Or(from.family.GetKey(), from.key), to, "0"), Named: from.family.GetNamed() << 1}
	if which[0] == '=' {
		family.Named |= 1
	}
	return family
}

// A mark is a receipt with no reply. namedMark says that a call of a family has written, with an ID somewhere in its chain.
func namedMark(family string) string { return "=" + family[:min(len(family), 24)] }

// namingMark says that a call of a family has written, and exactly which calls of its chain had IDs.
func namingMark(family string, named uint32) string {
	return namedMark(family) + "/" + strconv.FormatUint(uint64(named), 10)
}

// namedOtherwise reports whether a call of this one's family has written, and was not named as this one is.
func (c *Call) namedOtherwise(now time.Duration) bool {
	m, a := c.Request, c.actor
	if len(m.IdempotencyKey) != innerKeyLength {
		return false
	}
	has := func(key string) bool {
		_, saved := a.receipts.find(key, now)
		unsaved := a.work.pending.get(key)
		return saved || unsaved != nil && unsaved.effect || a.work.backlog.marks[key]
	}
	family, named := cmp.Or(m.Family.GetKey(), m.IdempotencyKey), m.Family.GetNamed()
	if named == 0 {
		return has(namedMark(family))
	}
	return has(family) || has(namingMark(family, 0)) || has(namedMark(family)) && !has(namingMark(family, named))
}

// errNamedOtherwise says "maybe" because the call that has written may be this one's work, or other work.
func errNamedOtherwise() *wire.Error {
	return &wire.Error{
		Code: wire.CodeKeyReused, Maybe: true,
		Detail: "an identical call has taken effect, and only one of the two has an ID, so Berth cannot tell whether this one repeats it and has not run it: ask the actor what it has done",
	}
}

// addMarks saves those of a call that wrote. They last as long as the call's own receipt.
func (b *backlog) addMarks(family *wire.Family, class int) {
	if family == nil {
		return
	}
	keys := []string{namingMark(family.Key, family.Named)}
	if family.Named != 0 {
		keys = append(keys, namedMark(family.Key))
	}
	if b.marks == nil {
		b.marks = map[string]bool{}
	}
	for _, key := range keys {
		b.marks[key] = true
		b.writers[class] = append(b.writers[class], &Call{Request: &wire.Request{IdempotencyKey: key}})
		b.receiptBytes += receiptSize(key, nil)
	}
}
