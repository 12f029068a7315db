package host

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// callsOfRun returns what a handler sends for identical calls with these IDs, of which "-" is none.
func callsOfRun(t *testing.T, outer *wire.Request, ids string) (sent []*wire.Request) {
	s := awakeStory(t)
	s.hear(nodeA, s.forwarded(outer))
	for id := range strings.FieldsSeq(ids) {
		s.shard.CallWithID(s.now, s.running, strings.Trim(id, "-"), "default/ledger/main", "debit", []byte("5"), nil, func(*wire.Reply) {})
		sent = append(sent, s.inner)
	}
	return sent
}

// forwarded is a handler's call as it reaches the story's actor.
func (s *story) forwarded(inner *wire.Request) *wire.Request {
	m := s.request(inner.IdempotencyKey)
	m.Op, m.Aliases, m.Chain = inner.Aliases.Op(), inner.Aliases, []string{"caller"}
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
	for _, c := range []struct {
		first, second string
		writes        int
	}{
		{"- -", "A B", 2}, {"A B", "- -", 2}, {"- -", "B", 2},
		{"- A", "- A", 2}, {"A -", "A -", 2}, {"A", "A - B -", 4}, {"-", "- A - B", 4}, // handlers that mean both
	} {
		for _, between := range []string{"restart", "no Save", "relay"} {
			ledger, writes := awakeStory(t), 0
			if between == "no Save" { // all that follows stays in the backlog
				ledger.call("earlier")
				ledger.finish("ok", "k=v")
			}
			for _, ids := range []string{c.first, c.second} {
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
			if writes != c.writes {
				t.Errorf("%q and then %q, with %s, wrote %d times; want %d", c.first, c.second, between, writes, c.writes)
			}
		}
	}
}

func TestANamedCallIsRefusedIfARetryWithNoIDHasWritten(t *testing.T) {
	ledger := awakeStory(t)
	ledger.debit(callsOfRun(t, outerCall, "- - -")[2])
	ledger.ack()
	ledger.skip()
	ledger.debit(callsOfRun(t, outerCall, "A")[0])
	ledger.want("#2 idempotency_key_reused maybe")
}

func TestANamedCallThatDidNotWriteIsNotTakenForTheUnnamedOneAfterIt(t *testing.T) {
	ledger, calls := awakeStory(t), callsOfRun(t, outerCall, "A -")
	ledger.debit(calls[1])
	if ledger.ack(); !ledger.debit(calls[0]) {
		t.Errorf("the host did %q", ledger.log)
	}
}

// A deploy names the first of two identical calls, so the second takes its number, and would get its receipt and never write.
func TestACallWithNoIDDoesNotFollowANamedOneThatWasMadeBefore(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.shard.CallWithID(s.now, s.running, "A", "default/ledger/main", "debit", nil, nil, func(*wire.Reply) {})
	s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq, Id: "ledger", Error: errMadeUnderAlias()})
	var got *wire.Error
	s.shard.CallWithID(s.now, s.running, "", "default/ledger/main", "debit", nil, nil, func(r *wire.Reply) { got = r.Error })
	if got.GetCode() != wire.CodeBadRequest {
		t.Errorf("the second call was sent under the first one's old key, or ended with %v", got)
	}
}

func TestAliasesTellEveryRepeatFromOtherWork(t *testing.T) {
	// Each run is a chain of handlers. Only the last call of each handler reaches the next.
	for name, c := range map[string]struct {
		first, second []string
		writes        int
	}{
		"a sixth try":                   {[]string{"- - - - - -"}, []string{"A"}, 1},
		"a chain of three named calls":  {[]string{"-", "-", "- -"}, []string{"A", "A", "A"}, 1},
		"both calls in another order":   {[]string{"A"}, []string{"-"}, 2},
		"a second call that is renamed": {[]string{"-"}, []string{"A B"}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "aliases-are-a-guess")
			ledger, writes := awakeStory(t), 0
			for _, chain := range [][]string{c.first, c.second} {
				m := outerCall
				for _, ids := range chain {
					sent := callsOfRun(t, m, ids)
					m = sent[len(sent)-1]
				}
				if ledger.debit(m) {
					writes++
					ledger.ack()
				}
			}
			if writes != c.writes {
				t.Errorf("it wrote %d times; want %d", writes, c.writes)
			}
		})
	}
}

// Release 0.1.0 would drop the aliases, so it is sent an operation that it refuses.
func TestANamedCallSaysWhatToUpgrade(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	var got *wire.Error
	s.shard.CallWithID(s.now, s.running, "A", "default/ledger/main", "debit", nil, nil, func(r *wire.Reply) { got = r.Error })
	s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq, Error: wire.Errorf(wire.CodeForbidden, "62 is not taken on this connection")})
	if s.inner.Op != wire.Op_ALIASED_CALL || !strings.Contains(got.GetDetail(), "upgrade") {
		t.Errorf("a %v ended with %v", s.inner.Op, got)
	}
}

// docs/operations/limits.md gives these figures.
func TestWhatMarksAddToASave(t *testing.T) {
	for ids, want := range map[string]int64{"-": 102, "A": 442} {
		ledger := awakeStory(t)
		if ledger.debit(callsOfRun(t, outerCall, ids)[0]); ledger.save.ReceiptBytes != want {
			t.Errorf("the call %q leaves %d bytes of receipts; want %d", ids, ledger.save.ReceiptBytes, want)
		}
	}
}
