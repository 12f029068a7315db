package host

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// A deploy that gives a call an ID changes the call's idempotency key, and one handler may run on both sides of that deploy.
// So a named call carries aliases: the keys that it could have had with no ID. Its target refuses it if one of those has written.
// If the named call writes first, the target saves a mark for each alias, and refuses a call that comes later under that key.
// Neither gets the other's reply, since that may belong to other work with the same body.

// A loop that retried a call with no ID may have written under any of its numbers, so the first few are aliases.
const aliasedTries = 5

// aliases returns those of a new call by this handler, or nil if it needs none. which is as identify returned it.
// If the handler's own call has aliases, so do all that it makes: it may write nothing itself, and leave no receipt.
func (c *Call) aliases(to callIdentity, which string, numbers *callNumbers) *wire.Aliases {
	outer := c.Request.Aliases
	if outer == nil && len(numbers.named) == 0 {
		return nil
	}
	var others []string
	position, named := numbers.named[which]
	if named {
		// The numbers below next are taken by this run's calls with no ID, which are other work.
		others = append(others, strconv.Itoa(numbers.next+position))
		for try := range aliasedTries {
			if try != position {
				others = append(others, strconv.Itoa(numbers.next+try))
			}
		}
	}
	var keys []string
	for _, other := range append(others, which) {
		for _, outerKey := range append(slices.Clip(outer.GetKeys()), c.outerKey()) {
			keys = append(keys, c.actor.innerKey(outerKey, to, other))
		}
	}
	keys = keys[:min(len(keys)-1, wire.MaxAliases)] // the last is the call's own
	return &wire.Aliases{Keys: keys, BesideNamed: outer.GetBesideNamed() || !named && len(numbers.named) > 0}
}

func markKey(idempotencyKey string) string { return "=" + idempotencyKey }

// madeUnderAlias reports whether a call that has no receipt of its own may have taken effect under another key.
func (c *Call) madeUnderAlias(now time.Duration) bool {
	m, a := c.Request, c.actor
	if len(m.Chain) == 0 {
		return false
	}
	marked := func(key string) bool {
		_, saved := a.receipts.find(markKey(key), now)
		return saved || a.work.backlog.marks[key]
	}
	wrote := func(key string) bool {
		_, saved := a.receipts.find(key, now)
		unsaved := a.work.pending.get(key)
		// A key with both a receipt and a mark was used beside a named call, by a program that means both.
		return (saved || unsaved != nil && unsaved.effect) && !marked(key)
	}
	return slices.ContainsFunc(m.Aliases.GetKeys(), wrote) || !m.Aliases.GetBesideNamed() && marked(m.IdempotencyKey)
}

func errMadeUnderAlias() *wire.Error {
	return &wire.Error{
		Code: wire.CodeKeyReused, Maybe: true,
		Detail: "another run of this handler has made the same call, one with an ID and one without, and it took effect: treat it as done, or ask the actor if the handler makes several such calls",
	}
}

// addMarks saves those of a call that wrote. Each is a receipt with no reply, and lasts as long as the call's own.
func (b *backlog) addMarks(m *wire.Request, class int) {
	keys := m.Aliases.GetKeys()
	if m.Aliases.GetBesideNamed() {
		keys = append(slices.Clip(keys), m.IdempotencyKey)
	}
	for _, key := range keys {
		if b.marks == nil {
			b.marks = map[string]bool{}
		}
		b.marks[key] = true
		b.writers[class] = append(b.writers[class], &Call{Request: &wire.Request{IdempotencyKey: markKey(key)}})
		b.receiptBytes += receiptSize(markKey(key), nil)
	}
}

// explainOldRelease rewords what a node or a host of release 0.1.0 says to an ALIASED_CALL.
func explainOldRelease(err *wire.Error) {
	if detail := err.GetDetail(); detail == "unknown operation" || detail == "a host takes only calls" || strings.HasSuffix(detail, " is not taken on this connection") {
		err.Code, err.Detail = wire.CodeBadRequest, "a call with an ID met a node or a host of Berth 0.1.0: upgrade all nodes, and the hosts of the actors that it reaches, before giving calls IDs"
	}
}
