package host

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// upgradedStory is awakeStory in a cluster that has no node of release 0.1.0.
func upgradedStory(t *testing.T) *story {
	s := awakeStory(t)
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, Duration: 1, ClusterVersion: wire.Version2})
	return s
}

func TestACallWithAnIDWaitsForTheClustersUpgrade(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	var got *wire.Error
	s.shard.CallWithID(s.now, s.running, "A", "default/ledger/main", "debit", nil, nil, func(r *wire.Reply) { got = r.Error })
	if got.GetCode() != wire.CodeNotUpgraded || got.Maybe || s.inner != nil {
		t.Errorf("not refused: it ended with %v, and sent %v", got, s.inner)
	}
}

// callsOfRun returns what a handler sends for identical calls with these IDs, of which "-" is none.
func callsOfRun(t *testing.T, outer *wire.Request, ids string) (sent []*wire.Request) {
	s := upgradedStory(t)
	s.hear(nodeA, s.forwarded(outer))
	for id := range strings.FieldsSeq(ids) {
		s.shard.CallWithID(s.now, s.running, strings.Trim(id, "-"), "default/ledger/main", "debit", []byte("5"), nil, func(*wire.Reply) {})
		sent = append(sent, s.inner)
	}
	return sent
}

// lastOfChain returns the call that ends a chain of handlers, whose calls are parted by ">". The last call of each reaches the next.
func lastOfChain(t *testing.T, chain string) *wire.Request {
	m := outerCall
	for ids := range strings.SplitSeq(chain, ">") {
		sent := callsOfRun(t, m, ids)
		m = sent[len(sent)-1]
	}
	return m
}

// forwarded is a handler's call as it reaches the story's actor.
func (s *story) forwarded(inner *wire.Request) *wire.Request {
	m := s.request(inner.IdempotencyKey)
	m.IdempotencyKey, m.Family, m.Chain = inner.IdempotencyKey, inner.Family, []string{"caller"}
	return m
}

// debit reports whether the story's actor runs a call, which then writes.
func (s *story) debit(inner *wire.Request) bool {
	s.running = nil
	if s.hear(nodeA, s.forwarded(inner)); s.running == nil {
		return false
	}
	s.finish("ok", "k=v")
	return true
}

var outerCall = &wire.Request{IdempotencyKey: "outer"}

func TestADeployThatNamesACallDoesNotMakeItAgain(t *testing.T) {
	for _, runs := range [][]string{{"- -", "A B"}, {"A B", "- -"}, {"- -", "B"}, {"A", "B A"}, {"-", "- -"}} {
		for _, between := range []string{"restart", "no Save", "relay"} {
			ledger, writes := awakeStory(t), 0
			if between == "no Save" { // all that follows stays in the backlog
				ledger.call("earlier")
				ledger.finish("ok", "k=v")
			}
			for _, ids := range runs {
				for _, m := range callsOfRun(t, outerCall, ids) {
					if between == "relay" { // which writes nothing itself
						m = callsOfRun(t, m, "-")[0]
					}
					if !ledger.debit(m) {
						continue
					}
					if writes++; between != "no Save" {
						ledger.ack()
						ledger.restart()
					}
				}
			}
			if writes != 2 {
				t.Errorf("the runs %q, with %s, wrote %d times; want 2", runs, between, writes)
			}
		}
	}
}

// Of two calls at the end of a chain of three, the second gets the first one's receipt if it is the same call,
// runs if it is certainly other work, and is refused if nothing can tell.
func TestEveryTwoCallsOfAFamily(t *testing.T) {
	choices := []string{"-", "- - - - - -", "A", "B"}
	calls := map[string]*wire.Request{}
	for i := range 64 {
		chain := choices[i%4] + ">" + choices[i/4%4] + ">" + choices[i/16]
		calls[chain] = lastOfChain(t, chain)
	}
	naming := strings.NewReplacer("- ", "", "B", "A").Replace
	for first := range calls {
		for second := range calls {
			ledger := awakeStory(t)
			ledger.debit(calls[first])
			ledger.ack()
			ledger.skip()
			ran := ledger.debit(calls[second])
			refused := strings.Contains(fmt.Sprint(ledger.log), "idempotency_key_reused maybe")
			if alike := naming(first) == naming(second); ran != (alike && first != second) || refused == alike {
				t.Fatalf("after %q had written, the host did %q with %q", first, ledger.log, second)
			}
		}
	}
}

func TestARunGivesIDsToAllOfItsIdenticalCallsOrToNone(t *testing.T) {
	for _, ids := range [][]string{{"A", ""}, {"", "A"}} {
		s := upgradedStory(t)
		s.call("a")
		var got *wire.Error
		for _, id := range ids {
			s.shard.CallWithID(s.now, s.running, id, "default/ledger/main", "debit", nil, nil, func(r *wire.Reply) { got = r.Error })
		}
		if got.GetCode() != wire.CodeBadRequest {
			t.Errorf("the second of the calls %q ended with %v", ids, got)
		}
	}
}

// docs/operations/limits.md gives these figures.
func TestWhatMarksAddToASave(t *testing.T) {
	saved := func(chain string) int64 {
		ledger := awakeStory(t)
		ledger.debit(lastOfChain(t, chain))
		return ledger.save.ReceiptBytes
	}
	if family := lastOfChain(t, "->-").Family; family != nil {
		t.Errorf("a first call with no ID has the family %v", family)
	}
	for chain, most := range map[string]int64{"- -": 32, "A": 130, "A>B>C": 130 + 2*72} {
		if added := saved(chain) - saved("-"); added > most {
			t.Errorf("the call %q leaves %d bytes of marks; want at most %d", chain, added, most)
		}
	}
}
