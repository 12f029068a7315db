package host

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	testKey = "default/doc/readme"
	testID  = "id"
)

var nodeA, nodeB = wire.NodeAddr(0, 0), wire.NodeAddr(0, 1)

// story plays the home and the gateways of one actor, and writes down what its host does.
type story struct {
	t     testing.TB
	shard *Shard
	kind  *Kind
	now   time.Duration

	term, session, generation uint64
	leader                    wire.Addr
	disk                      map[string][]byte

	log     []string
	seq     uint64
	running *Call
	save    *wire.Save
	inner   *wire.Request // the last that a handler sent
	reply   *wire.Reply   // the last that the host sent
	recall  *wire.Recall  // that has yet to be answered
	trial   *wire.Trial   // the last that was sent
	untried *wire.Trial   // the last word of work outside one
	deaf    bool          // the home does not answer that by itself
}

// newStory starts with a host that has heard nothing.
func newStory(t testing.TB) *story {
	s := &story{t: t, now: time.Hour, term: 1, session: 1, generation: 5, leader: nodeA, disk: map[string][]byte{}}
	s.kind = &Kind{Name: "default/doc", Methods: []string{"edit"}, SleepAfter: time.Hour, CallTimeout: 5 * time.Second}
	s.shard = NewShard(&Config{Addr: wire.HostAddr(1), Name: "h", Wall: s.wall, Kinds: []*Kind{s.kind}}, 3, s)
	return s
}

// leasedStory starts with a lease, and awakeStory with the actor loaded too.
func leasedStory(t testing.TB) *story {
	s := newStory(t)
	s.renew()
	s.want("heartbeat")
	return s
}

func awakeStory(t testing.TB) *story {
	s := leasedStory(t)
	s.wake()
	return s
}

func (s *story) Heartbeat() { s.note("heartbeat") }

func (s *story) Run(c *Call) {
	if s.running = c; c.Hook {
		s.note("%s", c.Request.Method[1:])
	} else if c.Request.Method == AlarmMethod {
		name, alarm := c.Ringing()
		s.note("alarm %s after %d failures", name, alarm.Failures)
	} else {
		s.note("run %s", c.Request.IdempotencyKey)
	}
}

func (s *story) Send(f wire.Frame) {
	if f.Shard != 3 {
		s.t.Errorf("%T names shard %d", f.Body, f.Shard)
	}
	to := map[wire.Addr]string{nodeB: " to B"}[f.To]
	switch m := f.Body.(type) {
	case *wire.Load:
		s.note("%s%s", strings.TrimSpace(fmt.Sprintf("load g%d %s", m.Generation, m.From)), to)
	case *wire.Stopped:
		if m.Session != s.session {
			s.t.Errorf("Stopped names session %d, want %d", m.Session, s.session)
		}
		s.note("stopped g%d%s%s", m.Generation, map[bool]string{true: ", ready to destroy"}[m.ReadyToDestroy], to)
	case *wire.Save:
		s.save = m.CloneVT()
		s.note("save %d in term %d:%s%s", m.Seq, m.Term, describe(m.Entries), to)
	case *wire.Recall:
		if s.recall = m; s.deaf {
			s.note("recall slot%d", m.EntryKey[8])
		}
	case *wire.Trial:
		if m.Number == 0 {
			s.untried = m
			break
		}
		s.trial = m
		s.note("%s", describeTrial(m))
	case *wire.Reply:
		s.reply = m.CloneVT()
		s.note("#%d %s%s%s", m.Seq, resultOf(m.Body, m.Error), map[bool]string{true: "opened"}[m.Opened], to)
	case *wire.Part:
		s.note("#%d %v %d %s%s", m.Seq, m.Kind, m.Index, resultOf(m.Body, m.Error), to)
	case *wire.Request:
		s.inner = m
		s.note("%v %s%s", m.Op, m.Key, to)
	}
}

func resultOf(body []byte, err *wire.Error) string {
	return string(body[:min(len(body), 20)]) + err.GetCode() + map[bool]string{true: " maybe"}[err.GetMaybe()]
}

func describe(entries []*wire.Entry) (text string) {
	for _, e := range entries {
		name := "age"
		switch e.Key[0] {
		case prefixUser:
			name = string(e.Key[1:])
			if !e.Deleted {
				name += "=" + string(e.Value[:min(len(e.Value), 3)])
			}
		case wire.AlarmPrefix, wire.DueKey[0]:
			name = describeAlarm(e)
		case prefixReceipt:
			name = fmt.Sprint("slot", e.Key[8])
		}
		if e.Deleted {
			name = "-" + name
		}
		text += " " + name
	}
	return text
}

func (s *story) note(format string, args ...any) { s.log = append(s.log, fmt.Sprintf(format, args...)) }

// want checks all that the host has done since the last check.
func (s *story) want(lines ...string) {
	s.t.Helper()
	if !slices.Equal(s.log, lines) {
		s.t.Fatalf("the host did %q\nwant         %q", s.log, lines)
	}
	s.log = nil
}

func (s *story) skip() { s.log = nil }

func (s *story) hear(from wire.Addr, m wire.Message) {
	s.shard.Receive(s.now, wire.Frame{From: from, Shard: 3, Body: m})
	if s.recall != nil && !s.deaf {
		s.hear(s.leader, s.recalled())
	}
}

func (s *story) recalled() *wire.Recalled {
	m := s.recall
	s.recall = nil
	return &wire.Recalled{Id: m.Id, Generation: m.Generation, Entry: &wire.Entry{Key: m.EntryKey, Value: s.disk[string(m.EntryKey)]}}
}

func (s *story) renew() {
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, AskedAt: int64(s.now), Duration: int64(3 * time.Second)})
}

func (s *story) order(kind wire.Order_Kind) {
	s.hear(s.leader, &wire.Order{Term: s.term, Kind: kind, Key: testKey, Id: testID, Generation: s.generation})
}

// state is the whole disk as one page.
func (s *story) state() *wire.State {
	m := &wire.State{Term: s.term, Session: s.session, Key: testKey, Id: testID, Generation: s.generation}
	for _, key := range slices.Sorted(maps.Keys(s.disk)) {
		m.Entries = append(m.Entries, &wire.Entry{Key: []byte(key), Value: s.disk[key]})
	}
	return m
}

func (s *story) wake() {
	s.t.Helper()
	s.hear(s.leader, s.state())
	s.want()
}

// restart ends the generation abruptly, and wakes the next from the disk.
func (s *story) restart() {
	s.t.Helper()
	s.order(wire.Order_EVICT)
	s.skip()
	s.generation++
	s.wake()
}

// request makes the next attempt, numbered from 1, at the call with the given idempotency key.
func (s *story) request(name string) *wire.Request {
	s.seq++
	return &wire.Request{
		Seq: s.seq, Op: wire.Op_CALL, Key: testKey, Id: testID, Generation: s.generation,
		Method: "edit", IdempotencyKey: name, TimeoutMs: 8000,
	}
}

func (s *story) call(name string) { s.hear(nodeA, s.request(name)) }

// finish ends the running handler, after writes like "key=value" and "-key".
func (s *story) finish(reply string, writes ...string) {
	s.write(writes...)
	s.shard.Finish(s.now, s.running, []byte(reply), nil)
}

func (s *story) write(writes ...string) {
	for _, w := range writes {
		if key, value, ok := strings.Cut(w, "="); ok {
			s.running.Put(key, []byte(value))
		} else {
			s.running.Delete(w[1:])
		}
	}
}

// sees checks the running handler's view of the whole state.
func (s *story) sees(want string) {
	s.t.Helper()
	var got []string
	for key, value, ok := s.running.Seek(""); ok; key, value, ok = s.running.Seek(key + "\x00") {
		got = append(got, key+"="+string(value))
	}
	if got := strings.Join(got, " "); got != want {
		s.t.Fatalf("the handler sees %q, want %q", got, want)
	}
}

// apply commits the last Save, and ack says so too.
func (s *story) apply() {
	for _, e := range s.save.Entries {
		if s.disk[string(e.Key)] = e.Value; e.Deleted {
			delete(s.disk, string(e.Key))
		}
	}
}

func (s *story) ack() {
	s.apply()
	s.hear(s.leader, &wire.Saved{Term: s.term, Id: testID, Generation: s.save.Generation, Seq: s.save.Seq})
}

// edit takes one call that writes all the way through.
func (s *story) edit(m *wire.Request, reply string, writes ...string) {
	s.hear(nodeA, m)
	s.finish(reply, writes...)
	s.ack()
	s.skip()
}

// pass lets time go by under a lease, and lapse with no word from the home. Both end in one tick.
func (s *story) pass(d time.Duration) {
	s.spend(d)
	s.renew()
	s.shard.Tick(s.now)
}

func (s *story) lapse(d time.Duration) {
	s.spend(d)
	s.shard.Tick(s.now)
}

// spend lets time go by in which the host runs, but has nothing to do. It would take a mere change of now for a pause.
func (s *story) spend(d time.Duration) {
	s.now += d
	s.shard.now = s.now
}
