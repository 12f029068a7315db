package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Datacenters are a, b, c and so on, in rising rank. The claim of a is A, and its ballot in round 2 is 2a.
var names = []string{"a", "b", "c", "d", "e", "f"}

// maxDatacenters is the most that any test here has.
const maxDatacenters = 6

func configs(datacenters int) (all []*Config) {
	ranks := []int{0, 1, 2, 3, 4, 5}[:datacenters]
	for dc := range wire.DC(datacenters) {
		all = append(all, &Config{Self: dc, Ranks: ranks, Voters: quorum.Voters{Present: quorum.First(datacenters)}})
	}
	return all
}

// TestTranscripts plays the stories in testdata. Regenerate them with -rewrite.
//
//	start n=5                  a fresh version, with nothing in flight
//	propose at=a [claim=X]
//	recover at=a [fallback=B]
//	restart at=a
//	deliver from=(a,b) to=c    what is now in flight between them; either defaults to all
//	repeat from=a to=c         once more, all that was ever delivered between them
//	drop from=a to=c
//	snapshot at=a              a copy of its disk, for rollback
//	suspect at=(a,b)           a new life, which serves only after rejoin; so do wipe and rollback
//	survey at=a from=(b,c)     they answer, and admit no more from its earlier life; from defaults to all
//	rejoin at=a [forgot]
//	lose at=(d,e)              they are off, and everyone knows them to be declared lost
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *stage
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "start" {
				var n int
				d.ScanArgs(t, "n", &n)
				s = newStage(n)
			} else if at, given := d.Arg("at"); given {
				for _, name := range at.Vals {
					s.act(t, d, wire.DC(slices.Index(names, name)))
				}
			} else {
				s.carry(t, d)
			}
			defer s.log.Reset()
			return s.log.String()
		})
	})
}

// A stage plays the directory's part for every datacenter, and writes down what happens.
type stage struct {
	locals              []local
	snapshots           [maxDatacenters]*wire.Vote
	answers             [maxDatacenters][]*wire.Vote // to its survey
	away                [maxDatacenters]bool         // rejoining or lost
	inFlight, delivered []letter
	log                 strings.Builder
}

func newStage(datacenters int) *stage {
	s := &stage{}
	for _, cfg := range configs(datacenters) {
		s.locals = append(s.locals, local{in: *New(cfg, nil)})
	}
	return s
}

// act plays a command at one datacenter.
func (s *stage) act(t *testing.T, d *datadriven.TestData, dc wire.DC) {
	switch d.Cmd {
	case "propose":
		id := strings.ToUpper(names[dc])
		d.MaybeScanArgs(t, "claim", &id)
		s.apply(dc, s.locals[dc].in.Propose(&wire.Binding{Id: id}))
	case "recover":
		if fallback := ""; d.MaybeScanArgs(t, "fallback", &fallback) {
			s.locals[dc].in.hearOf(&wire.Binding{Id: fallback})
		}
		s.apply(dc, s.locals[dc].in.Recover())
	case "restart":
		s.locals[dc] = s.locals[dc].restarted()
	case "snapshot":
		s.snapshots[dc] = s.locals[dc].saved
	case "suspect":
		s.newLife(dc, s.locals[dc].saved)
	case "rollback":
		s.newLife(dc, s.snapshots[dc])
	case "wipe":
		s.newLife(dc, nil)
	case "lose":
		s.newLife(dc, nil)
		for _, l := range s.locals {
			l.in.cfg.Lost = append(l.in.cfg.Lost, dc)
		}
	case "survey":
		s.survey(d, dc)
	case "rejoin":
		l := &s.locals[dc]
		*l, s.away[dc] = l.rejoined(s.answers[dc], d.HasArg("forgot")), false
		fmt.Fprintf(&s.log, "  %s rejoins with %s\n", names[dc], describeVote(l.saved))
	default:
		d.Fatalf(t, "unknown command")
	}
}

func (s *stage) newLife(dc wire.DC, disk *wire.Vote) {
	s.locals[dc], s.answers[dc], s.away[dc] = s.locals[dc].from(disk), nil, true
	s.inFlight = slices.DeleteFunc(s.inFlight, func(l letter) bool { return l.To == dc })
}

func (s *stage) survey(d *datadriven.TestData, dc wire.DC) {
	for peer := range wire.DC(len(s.locals)) {
		if peer == dc || !selects(d, "from", peer) {
			continue
		}
		if vote := s.locals[peer].saved; vote != nil {
			s.answers[dc] = append(s.answers[dc], vote)
		}
		s.inFlight = slices.DeleteFunc(s.inFlight, func(l letter) bool { return l.from == dc && l.To == peer })
	}
}

// carry plays a command of the network.
func (s *stage) carry(t *testing.T, d *datadriven.TestData) {
	switch d.Cmd {
	case "deliver":
		s.deliver(take(&s.inFlight, d))
	case "repeat":
		s.deliver(take(&s.delivered, d))
	case "drop":
		take(&s.inFlight, d)
	default:
		d.Fatalf(t, "unknown command")
	}
}

// take removes and returns the letters that a command's from and to select.
func take(letters *[]letter, d *datadriven.TestData) (taken []letter) {
	*letters = slices.DeleteFunc(*letters, func(l letter) bool {
		if !selects(d, "from", l.from) || !selects(d, "to", l.To) {
			return false
		}
		taken = append(taken, l)
		return true
	})
	return taken
}

func selects(d *datadriven.TestData, key string, dc wire.DC) bool {
	arg, given := d.Arg(key)
	return !given || slices.Contains(arg.Vals, names[dc])
}

func (s *stage) deliver(letters []letter) {
	for _, l := range letters {
		s.delivered = append(s.delivered, l)
		if to := &s.locals[l.To]; to.decided == nil && !s.away[l.To] {
			fmt.Fprintf(&s.log, "%s -> %s: %s\n", names[l.from], names[l.To], describe(l.Body))
			s.apply(l.To, to.in.Step(l.from, l.Body))
		}
	}
}

func (s *stage) apply(dc wire.DC, out Output) {
	if v := out.Save; v != nil {
		s.locals[dc].saved = v
		fmt.Fprintf(&s.log, "  %s saves %s\n", names[dc], describeVote(v))
	}
	for _, m := range out.Send {
		for to := range wire.DC(len(s.locals)) {
			if m.To == to || m.To == Everyone && to != dc {
				s.inFlight = append(s.inFlight, letter{from: dc, Message: Message{to, m.Body}})
			}
		}
	}
	if out.Decided != nil {
		s.locals[dc].decided = out.Decided
		path := map[bool]string{true: "fast", false: "slow"}[out.Fast]
		fmt.Fprintf(&s.log, "  %s DECIDES %s on the %s path\n", names[dc], out.Decided.Id, path)
	}
}

func describe(m *wire.Consensus) string {
	s := strings.ToLower(m.Kind.String()) + field("", m.Ballot)
	if m.Claim != nil {
		s += " " + m.Claim.Id
	}
	return s + field("voted=", m.Voted) + field("accepted=", m.Accepted) + doubt(m.Unsure, m.Forgot)
}

func describeVote(v *wire.Vote) string {
	if v == nil {
		return "nothing"
	}
	return v.Claim.GetId() + field("voted=", v.Voted) + field("promised=", v.Promised) +
		field("accepted=", v.Accepted) + doubt(v.Unsure, v.Forgot)
}

func doubt(unsure, forgot bool) string {
	switch {
	case forgot:
		return " forgot"
	case unsure:
		return " unsure"
	}
	return ""
}

func field(label string, b uint64) string {
	if b == 0 {
		return ""
	}
	return fmt.Sprintf(" %s%d%s", label, ballot(b).round(), names[ballot(b).owner()])
}
