package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"berth.dev/berth/internal/wire"
)

// TestTranscripts plays the stories in testdata. Regenerate them with -rewrite.
//
// Datacenters a, b and c each have a leader, a gateway (a.gw) and two hosts (a1, a2). Actors are X, Y and Z.
// Messages show as they leave, by the millisecond. Heartbeats, surveys and routine renewals of leases are hidden.
// After each command 200 ms pass, unless it says for=3s.
//
//	call at=a key=k                  a's gateway asks its leader; so do get-or-create and lookup
//	destroy at=a key=k version=1     and move, with to=b and token=7, and keyed if the caller chose it
//	save on=a1 value=v               a host writes the state of the actor that it last woke, with a receipt if call=c
//	inquest at=a key=k call=c        into that call
//	freeze on=a1                     until thaw
//	sleep on=a1                      the actor that it last woke falls asleep
//	drain on=a1                      it hands over the actor that it last woke
//	deploy on=a1 version=2           it leaves, and comes back at that version
//	cut at=c                         off from the other datacenters, until heal
//	wipe at=c                        its leader starts again on an empty disk
//	wait
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newStage(t, 3)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.play(t, d)
			length := 200 * time.Millisecond
			d.MaybeScanArgs(t, "for", &length)
			s.run(length)
			return s.transcript.take()
		})
	})
}

const (
	names = "abc"
	// A few tests have five datacenters.
	fiveNames = "abcde"
	kind      = "default/counter/"
)

var ops = map[string]wire.Op{
	"call": wire.Op_CALL, "get-or-create": wire.Op_GET_OR_CREATE, "lookup": wire.Op_LOOKUP,
	"destroy": wire.Op_DESTROY, "move": wire.Op_MOVE, "inquest": wire.Op_INQUEST,
}

func (s *stage) play(t *testing.T, d *datadriven.TestData) {
	arg := func(name string) (value string) {
		d.ScanArgs(t, name, &value)
		return value
	}
	dc := func(name string) wire.DC { return wire.DC(strings.Index(names, arg(name))) }
	var call string
	d.MaybeScanArgs(t, "call", &call)
	switch d.Cmd {
	case "wait":
	case "cut", "heal":
		s.cut[dc("at")] = d.Cmd == "cut"
	case "wipe":
		s.lead(t, dc("at"), true)
	case "freeze", "thaw":
		s.hostNamed(t, arg("on")).frozen = d.Cmd == "freeze"
	case "sleep":
		h := s.hostNamed(t, arg("on"))
		s.say(h, &wire.Stopped{Session: h.session, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation})
	case "drain":
		s.drain(s.hostNamed(t, arg("on")))
	case "deploy":
		var version uint64
		d.ScanArgs(t, "version", &version)
		s.deploy(s.hostNamed(t, arg("on")), version)
	case "save":
		s.save(s.hostNamed(t, arg("on")), arg("value"), call)
	default:
		op, known := ops[d.Cmd]
		if !known {
			d.Fatalf(t, "unknown command %q", d.Cmd)
		}
		at := dc("at")
		ask := &wire.Ask{Seq: 1, Op: op, Key: kind + arg("key"), Home: at, Create: op <= wire.Op_GET_OR_CREATE}
		ask.IdempotencyKey, s.transcript.outcomeQuery = call, op == wire.Op_INQUEST
		d.MaybeScanArgs(t, "version", &ask.Version)
		if op == wire.Op_DESTROY || op == wire.Op_MOVE {
			ask.Id = s.leaders[at].dir.Binding(ask.Key).Id // a gateway would have looked it up
		}
		d.MaybeScanArgs(t, "token", &ask.Token)
		if op == wire.Op_MOVE {
			ask.Home, ask.KeepToken = dc("to"), d.HasArg("keyed")
		}
		s.send(wire.Frame{From: wire.NodeAddr(at, gatewayNode), To: wire.LeaderAddr(at), Body: ask})
	}
}

func (s *stage) hostNamed(t *testing.T, want string) *host {
	for addr, h := range s.hosts {
		if name(addr) == want {
			return h
		}
	}
	t.Fatalf("no host is named %q", want)
	return nil
}

// transcript writes down what happens on a stage.
type transcript struct {
	off bool // its cost grows as the square of the actors

	lines        []line
	ids          []string
	outcomeQuery bool                                   // the last question was one
	unacked      [len(fiveNames)][len(fiveNames)]uint64 // by home and holder: the Grant that last brought marks
}

type line struct {
	at             time.Duration
	from, to, text string // a leader's note goes to nobody
}

func (t *transcript) note(now time.Duration, dc wire.DC, event string) {
	if t.off {
		return
	}
	if event == "a host named no Save" { // the stage's hosts only number theirs
		return
	}
	t.lines = append(t.lines, line{at: now, from: fiveNames[dc : dc+1], text: event})
}

func (t *transcript) frame(now time.Duration, f wire.Frame, lost bool) {
	if t.off {
		return
	}
	l := line{now, name(f.From), name(f.To), t.describe(f)}
	if l.text == "" {
		return
	}
	if lost {
		l.to += "(lost)"
	}
	if n := len(t.lines) - 1; n >= 0 && t.lines[n] == (line{l.at, l.from, t.lines[n].to, l.text}) {
		t.lines[n].to += "," + l.to
	} else {
		t.lines = append(t.lines, l)
	}
}

func (t *transcript) take() string {
	var b strings.Builder
	for _, l := range t.lines {
		if l.to == "" {
			fmt.Fprintf(&b, "%5d    (%s %s)\n", l.at.Milliseconds(), l.from, l.text)
		} else {
			fmt.Fprintf(&b, "%5d  %s -> %s: %s\n", l.at.Milliseconds(), l.from, l.to, l.text)
		}
	}
	t.lines = nil
	return strings.ReplaceAll(b.String(), kind, "")
}

// describe puts a message into words, or returns "" for chatter.
func (t *transcript) describe(f wire.Frame) string {
	switch m := f.Body.(type) {
	case *wire.Ask:
		return lower(m.Op) + " " + m.Key
	case *wire.Answer:
		return t.answer(m)
	case *wire.Consensus:
		return strings.TrimSpace(lower(m.Kind) + " " + t.bindings(m.Claim))
	case *wire.Feed:
		return fmt.Sprintf("feed from %d: %s", m.Position, t.bindings(m.Bindings...))
	case *wire.Pull:
		return fmt.Sprint("pull from ", m.Position)
	case *wire.Read:
		return "read " + m.Key
	case *wire.ReadResult:
		return "knows " + t.bindings(m.Decided)
	case *wire.Grant:
		if m.HolderTerm == 0 {
			t.unacked[f.From.DC()][f.To.DC()] = m.Seq
			return "mark " + strings.Join(m.Marks, ", ")
		}
	case *wire.Renew:
		if seq := &t.unacked[f.To.DC()][f.From.DC()]; *seq != 0 && m.GrantSeq >= *seq {
			*seq = 0
			return "marked"
		}
	case *wire.Copy:
		return fmt.Sprintf("copy %s %s", t.generation(m.Binding.Id, m.Generation), state(m.Entries))
	case *wire.Copied:
		return "copied"
	case *wire.Order:
		return lower(m.Kind) + " " + t.generation(m.Id, m.Generation)
	case *wire.State:
		return fmt.Sprintf("wake %s %s", t.generation(m.Id, m.Generation), state(m.Entries))
	case *wire.Save:
		return fmt.Sprintf("save %s %s", t.generation(m.Id, m.Generation), state(m.Entries))
	case *wire.Saved:
		return "saved"
	case *wire.Stopped:
		return "stopped " + t.generation(m.Id, m.Generation)
	case *wire.Heartbeat, *wire.Lease, *wire.Witness, *wire.Survey, *wire.Surveyed:
	default:
		return fmt.Sprintf("%T", m)
	}
	return ""
}

func (t *transcript) answer(m *wire.Answer) string {
	if m.BacklogUs != 0 {
		return ""
	}
	switch {
	case m.Error != nil:
		return fmt.Sprintf("ERROR %s: %s", m.Error.Code, m.Error.Detail)
	case m.Seq == 0 && m.Host != 0:
		return "forget any route to " + name(wire.Addr(m.Host))
	case m.Seq == 0:
		return "forget any route to " + m.Binding.Key
	case m.Binding == nil:
		return "ANSWER no actor"
	}
	text := "ANSWER " + t.bindings(m.Binding)
	if m.Created {
		text += ", created"
	}
	if m.Receipt != nil {
		text += fmt.Sprintf(", and %c replied %s", t.actor(m.Receipt.Id), m.Receipt.Body)
	} else if t.outcomeQuery {
		text += fmt.Sprintf(", and no earlier actor saved it in the last %d ms", m.SettledMs)
	}
	if m.Done {
		text += ", done"
	}
	if m.Host != 0 {
		text += fmt.Sprintf(", gen %d on %s", m.Generation, name(wire.Addr(m.Host)))
	}
	return text
}

func (t *transcript) bindings(all ...*wire.Binding) string {
	var texts []string
	for _, b := range all {
		if b.Live() {
			texts = append(texts, fmt.Sprintf("%s v%d = %c in %c", b.Key, b.Version, t.actor(b.Id), fiveNames[b.Home]))
		} else if b != nil {
			texts = append(texts, fmt.Sprintf("%s v%d = %c destroyed", b.Key, b.Version, t.actor(b.Id)))
		}
	}
	return strings.Join(texts, "; ")
}

func (t *transcript) generation(id string, generation uint64) string {
	return fmt.Sprintf("%c gen %d", t.actor(id), generation)
}

func (t *transcript) actor(id string) byte {
	if !slices.Contains(t.ids, id) {
		t.ids = append(t.ids, id)
	}
	return 'X' + byte(slices.Index(t.ids, id))
}

// state shows the one entry that the stories save, and not the history that a move carries.
func state(entries []*wire.Entry) string {
	if len(entries) == 0 || len(entries[0].Key) == 0 {
		return "{}"
	}
	return fmt.Sprintf("{%s}", entries[0].Value)
}

func name(a wire.Addr) string {
	switch {
	case a.IsHost():
		n := int(a - wire.HostAddr(0))
		return fmt.Sprintf("%c%d", names[n/hostsPerDC%len(names)], n%hostsPerDC+1)
	case a.Index() == gatewayNode:
		return fmt.Sprintf("%c.gw", fiveNames[a.DC()])
	}
	return fiveNames[a.DC() : a.DC()+1]
}

func lower(enum fmt.Stringer) string {
	return strings.ReplaceAll(strings.ToLower(enum.String()), "_", "-")
}
