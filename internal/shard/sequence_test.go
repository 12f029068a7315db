package shard

import (
	"bytes"
	"strconv"
	"strings"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// journalStage has an actor whose every write raises a count and adds a line. So each state that it makes has as many lines as its count.
type journalStage struct {
	*homeStage
	count, lines int // as the last handler found them
}

func newJournalStage(t *testing.T) *journalStage {
	s := &journalStage{homeStage: newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: 5 * time.Second, Restores: true})}
	s.handle = func(c *hosting.Call) []byte {
		stored, _ := c.Get("count")
		s.count, _ = strconv.Atoi(string(stored))
		s.lines = 0
		for key, _, ok := c.Seek("line"); ok; key, _, ok = c.Seek(key + "\x00") {
			s.lines++
		}
		s.told = s.told || c.Request.Method == hosting.HookRestore
		if c.Request.Method == "add" {
			c.Put("count", []byte(strconv.Itoa(s.count+1)))
			c.Put("line"+strconv.Itoa(s.count), []byte("x"))
		}
		return nil
	}
	s.must("add")
	s.run(time.Second)
	return s
}

func (s *journalStage) must(method string) {
	s.Helper()
	if err := s.invoke("k", method); err != nil {
		s.Fatal(err)
	}
}

// goBack starts a leader on an older disk, and tells it nothing. The other datacenters cannot tell either,
// since it keeps its standing with them.
func (s *journalStage) goBack(old memory) {
	for key, value := range s.disk(0) {
		if key[0] == 'g' {
			old[key] = value
		}
	}
	s.electOn(0, old)
	s.attach()
}

func TestASaveIsNeverWrittenOnTopOfOlderState(t *testing.T) {
	reschedule := func(s *journalStage) {
		b := s.leaders[0].dir.Binding(kind + "k")
		s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_RESCHEDULE, Key: b.Key, Id: b.Id, Version: b.Version, Token: 7})
		s.must("get")
	}
	write := func(s *journalStage) { _ = s.invoke("k", "add") } // it may fail, and be repeated
	for name, c := range map[string]struct{ before, after func(*journalStage) }{
		"the host writes again":       {func(*journalStage) {}, write},
		"the actor only falls asleep": {func(*journalStage) {}, func(*journalStage) {}},
		"its generation is lost too":  {reschedule, func(*journalStage) {}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newJournalStage(t)
			old := s.diskOf(0)
			s.must("add")
			c.before(s)
			s.goBack(old)
			c.after(s)
			s.run(time.Minute)
			s.must("get")
			if s.lines != s.count {
				t.Errorf("spliced: the state has %d lines and the count %d", s.lines, s.count)
			}
			if !s.told {
				t.Error("not told: an acknowledged write was lost")
			}
		})
	}
}

func TestASaveThatIsRepeatedToTheNextLeaderFollows(t *testing.T) {
	s := newJournalStage(t)
	route := s.route("k")
	s.leaders[0].t.Transmit = func(wire.Frame) {}
	seq := s.begin(route, "add")
	s.run(100 * time.Millisecond)
	s.electOn(0, s.diskOf(0))
	s.attach()
	s.run(time.Second)
	if reply := s.replies[seq]; reply == nil || reply.Error != nil {
		t.Fatalf("the write got {%v}", reply)
	}
	s.must("add")
	if s.must("get"); s.count != 3 || s.told || s.route("k").Generation != route.Generation {
		t.Errorf("the count is %d, a loss was told: %v, or the generation has ended", s.count, s.told)
	}
}

// A host is a tenant's program. What it says of Saves may cost its own generation, and nothing else.
func TestASaveThatDoesNotFollowEndsOnlyItsGeneration(t *testing.T) {
	for name, spoil := range map[string]func(m *wire.Save, first, second []byte){
		"it follows":             func(*wire.Save, []byte, []byte) {},
		"it skips a number":      func(m *wire.Save, _, _ []byte) { m.Seq, m.LastSave = m.Seq+1, nil },
		"it names an older Save": func(m *wire.Save, first, _ []byte) { m.LastSave = first },
		"it numbers afresh":      func(m *wire.Save, _, _ []byte) { m.Seq = 1 },
		"it makes up a later one": func(m *wire.Save, _, second []byte) {
			m.Seq, m.LastSave = m.Seq+1, bytes.Clone(second)
			m.LastSave[15]++
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3)
			h := s.wake("k")
			var names [][]byte
			evicted, send := false, s.leaders[0].t.Transmit
			s.leaders[0].t.Transmit = func(f wire.Frame) {
				switch m := f.Body.(type) {
				case *wire.Saved:
					names = append(names, m.LastSave)
				case *wire.Order:
					evicted = evicted || m.Kind == wire.Order_EVICT
				}
				send(f)
			}
			save := func(seq uint64, last []byte) *wire.Save {
				return &wire.Save{
					Term: h.term, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation, Seq: seq, LastSave: last,
					Entries: []*wire.Entry{{Key: []byte("u"), Value: []byte("value")}},
				}
			}
			s.say(h, save(1, h.woken.LastSave))
			s.run(100 * time.Millisecond)
			s.say(h, save(2, names[0]))
			s.run(100 * time.Millisecond)
			third := save(3, names[1])
			spoil(third, names[0], names[1])
			s.say(h, third)
			s.run(100 * time.Millisecond)
			if want := name == "it follows"; (len(names) == 3) != want || evicted == want {
				t.Errorf("out of order: %d Saves were acknowledged, and the generation was ended: %v", len(names), evicted)
			}
			if err := s.leaders[0].Waiting(); err != nil {
				t.Errorf("believed: the shard %v", err)
			}
		})
	}
}

func TestALeaderTellsOnlyTheHostOfACommitAndAtOnce(t *testing.T) {
	s := newStage(t, 3)
	h := s.wake("k")
	var sent []string
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		switch f.Body.(type) {
		case *wire.Saved:
			sent = append(sent, "Saved, lazy: "+strconv.FormatBool(f.Lazy))
		case *wire.Reply:
			sent = append(sent, "Reply")
		}
	}
	s.save(h, "hello", "")
	s.run(100 * time.Millisecond)
	if got := strings.Join(sent, "; "); got != "Saved, lazy: false" {
		t.Errorf("unwitnessed: the leader sent %s", got)
	}
}

// loseAnsweredWrite has every disk go back to just before a write whose caller was answered. Its host runs throughout.
func loseAnsweredWrite(t *testing.T, savedArrives bool) {
	s := newJournalStage(t)
	s.run(time.Second - s.now%time.Second + 100*time.Millisecond) // so that no other datacenter hears a later beat
	route, old, send := s.route("k"), s.diskOf(0), s.leaders[0].t.Transmit
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if _, saved := f.Body.(*wire.Saved); savedArrives || !saved {
			send(f)
		}
	}
	seq := s.begin(route, "add")
	s.run(10 * tick)
	reply := s.replies[seq]
	s.leadOn(t, 0, old, true)
	s.attach()
	s.run(2 * prologue)
	if s.must("get"); reply != nil && reply.Error == nil && s.count < 2 && !s.told {
		t.Error("not told: a write was answered and lost, and its host never stopped")
	}
}

func TestAHostWitnessesTheLastWrite(t *testing.T) { loseAnsweredWrite(t, true) }

func TestAHostWitnessesTheLastWriteThoughOneFrameIsLost(t *testing.T) { loseAnsweredWrite(t, false) }

// A tenant's host may keep every name that it is given. None may show a loss that has not happened, or one a second time.
func TestAnOldNameOfASaveReportsNoLoss(t *testing.T) {
	for name, story := range map[string]func(s *backupStage, old disk){
		"an election":          func(s *backupStage, _ disk) { s.electOn(dcA, s.diskOf(dcA)); s.run(time.Second) },
		"a power cut":          func(s *backupStage, _ disk) { s.cutPower(dcA); s.run(2 * prologue) },
		"a reported loss":      func(s *backupStage, old disk) { s.putBack(old) },
		"a restore":            func(s *backupStage, _ disk) { s.wipe(); s.wantVerdict(1, wire.Verdict_RESTORED) },
		"a move away and back": func(s *backupStage, _ disk) { _, _ = s.moveTo(1), s.moveTo(dcA) },
		"a vouch":              func(s *backupStage, _ disk) { s.serveOnAVouch(s.diskOf(dcA)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			var given []*wire.State
			replay := func() {
				for _, m := range given {
					for _, h := range s.hosts {
						if h.dc == dcA {
							s.say(h, &wire.Load{Session: h.session, Key: m.Key, Id: m.Id, Generation: m.Generation, LastSave: m.LastSave})
						}
					}
				}
				if s.run(10 * tick); !s.leaders[dcA].dir.ServingAsHome() || s.leaders[dcA].t.Progress.LossWitnessed {
					t.Fatal("believed: an old name has stopped the shard")
				}
			}
			old := s.copyDisk(dcA)
			for range 3 {
				s.write(s.call(dcA), 2, 1)
				given = append(given, s.wakeAgain(dcA))
			}
			story(s, old)
			replay()
			h := s.call(dcA)
			s.write(h, 3, 1)
			given = append(given, s.wakeAgain(dcA))
			s.sleep(s.call(dcA))
			replay()
		})
	}
}
