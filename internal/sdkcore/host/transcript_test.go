package host

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

var update = flag.Bool("update", false, "rewrite the transcripts with what the host does")

// TestTranscripts replays what TypeScript's core replays too. test/transcripts/README.md has the format.
func TestTranscripts(t *testing.T) {
	files, _ := filepath.Glob("../../../test/transcripts/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no transcripts")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			content, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			want := strings.Split(string(content), "\n")
			got := replay(want)
			if *update {
				if err := os.WriteFile(file, []byte(strings.Join(got, "\n")), 0o600); err != nil {
					t.Fatal(err)
				}
				return
			}
			for i := range min(len(got), len(want)) {
				if got[i] != want[i] {
					t.Fatalf("%s:%d: the host did %q, want %q", file, i+1, got[i], want[i])
				}
			}
		})
	}
}

// replay returns a transcript with what the host did in place of the indented lines.
func replay(lines []string) (got []string) {
	var p *player
	for _, line := range lines {
		if strings.HasPrefix(line, " ") {
			continue
		}
		got = append(got, line)
		switch {
		case line == "" || line[0] == '#':
		case line[0] == '=':
			p = newPlayer()
		default:
			p.playAll(line)
			slices.SortStableFunc(p.said, func(a, b string) int { return cmp.Compare(strings.Fields(a)[0], strings.Fields(b)[0]) })
			got, p.said = append(got, p.said...), nil
		}
	}
	return got
}

// transcriptParty starts the ID of every connection.
const transcriptParty = "0123456789abcdefghjk"

// player plays the home, the gateway, the clock and the handlers of one actor.
type player struct {
	shard           *Shard
	kind            *Kind
	now             time.Duration
	generation, seq uint64
	disk            map[string][]byte
	save            *wire.Save // the last
	call            *Call      // the last that has run
	said            []string
	instance        *Instance // that the program has got
	taskPlayer
	pagePlayer

	failoverLease uint64
}

func newPlayer() *player {
	p := &player{now: time.Hour, disk: map[string][]byte{}}
	p.kind = &Kind{Name: "default/doc", Methods: []string{"edit", wire.SocketMethod}, SleepAfter: 30 * time.Second, CallTimeout: 5 * time.Second}
	p.shard = NewShard(&Config{Addr: wire.HostAddr(1), Name: "h", Wall: p.wall, Trials: new(TrialSlot), Kinds: []*Kind{p.kind}}, 0, p)
	p.lease()
	return p
}

func (p *player) playAll(steps string) {
	for step := range strings.SplitSeq(steps, ";") {
		p.step(append(strings.Fields(step), "", "", "", ""))
		p.resumeReads()
	}
}

func (p *player) wall() time.Time { return time.Unix(0, int64(p.now)) }

func (p *player) hear(m wire.Message) { p.shard.Receive(p.now, wire.Frame{From: nodeA, Body: m}) }

func (p *player) lease() {
	p.hear(&wire.Lease{Term: 1, Session: 1, AskedAt: int64(p.now), Duration: int64(3 * time.Second), TakesEphemeral: true})
}

func (p *player) request(method, key string, body []byte, repeat bool) {
	p.seq++
	p.hear(&wire.Request{
		Seq: p.seq, Op: wire.Op_CALL, Key: testKey, Id: testID, Generation: p.generation,
		Method: method, IdempotencyKey: key, Body: body, Repeat: repeat,
	})
}

func (p *player) event(connection string, event *wire.SocketEvent) {
	event.Connection = transcriptParty + connection
	p.request(wire.SocketMethod, "", wire.Marshal(event), false)
}

func number(word string) uint64 {
	n, _ := strconv.ParseUint(word, 10, 64)
	return n
}

// large has five pieces, of which the last is one byte.
var large = make([]byte, wire.MaxPost+1)

func text(word string) []byte {
	switch word {
	case "HALF":
		return large[:wire.MaxPost/2]
	case "LARGE":
		return large
	case "LARGEST":
		return make([]byte, wire.MaxMessage)
	}
	return []byte(word)
}

func (p *player) step(w []string) {
	switch w[0] {
	case "kind":
		p.kind.BoundSockets, p.kind.Replicated = slices.Contains(w, "bound"), slices.Contains(w, "replicated")
		p.kind.Lazy = slices.Contains(w, "lazy")
		p.kind.Wakes, p.kind.Sleeps = slices.Contains(w, HookWake), slices.Contains(w, HookSleep)
		p.kind.Restores = slices.Contains(w, HookRestore)

	case "lease":
		p.lease()
	case "failover":
		p.failoverLease = number(w[1])
		p.hear(&wire.Lease{
			Term: 1, Session: 1, AskedAt: int64(p.now), Duration: int64(3 * time.Second), FailoverLease: p.failoverLease, FailoverDuration: int64(time.Second),
		})
	case "wait", "lapse":
		for end := p.now + time.Duration(number(w[1]))*time.Millisecond; p.now < end; {
			if p.now += TickEvery; w[0] == "wait" {
				p.lease()
			}
			p.shard.Tick(p.now)
		}
	case "wake":
		p.generation++
		m := &wire.State{Term: 1, Session: 1, Key: testKey, Id: testID, Generation: p.generation, Accepted: true, FailoverLease: p.failoverLease}
		m.Lost, m.AfterDismissal = p.kind.Restores, p.dismissed
		for _, key := range slices.Sorted(maps.Keys(p.disk)) {
			if key[0] != wire.OutputPrefix {
				m.Entries = append(m.Entries, &wire.Entry{Key: []byte(key), Value: p.disk[key]})
			}
		}
		if p.kind.Lazy {
			leaveOutKeys(m)
		}
		p.hear(m)
	case "saved":
		p.commit()
		p.hear(&wire.Saved{Term: 1, Id: testID, Generation: p.generation, Seq: p.save.Seq})
	case "copied":
		p.hear(&wire.CopyConfirmed{Id: testID, Generation: p.generation})
	case "stop", "evict":
		kind := wire.Order_Kind(wire.Order_Kind_value[strings.ToUpper(w[0])])
		p.hear(&wire.Order{Term: 1, Kind: kind, Key: testKey, Id: testID, Generation: p.generation})
	case "ring":
		p.hear(&wire.Ring{Key: testKey, Id: testID, Generation: p.generation, Now: wire.Millis(p.wall())})

	case "call", "repeat":
		p.request(cmp.Or(w[2], "edit"), w[1], nil, w[0] == "repeat")
	case "soon", "kept":
		p.seq++
		p.hear(&wire.Request{
			Seq: p.seq, Op: wire.Op_CALL, Key: testKey, Id: testID, Generation: p.generation,
			Method: "edit", IdempotencyKey: w[1], KeepReceipt: true, BriefReply: w[0] == "soon",
		})
	case "connect":
		p.event(w[1], &wire.SocketEvent{Kind: wire.SocketEvent_CONNECT})
	case "message":
		p.event(w[1], &wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Number: number(w[2]), Oldest: number(w[3])})
	case "upload", "uploaded", "download", "downloaded":
		event := &wire.SocketEvent{Number: number(w[2]), Piece: uint32(number(w[3])), Size: uint32(len(large))}
		if event.Kind = wire.SocketEvent_Kind(wire.SocketEvent_Kind_value[strings.ToUpper(w[0])]); w[0] == "upload" {
			event.Data = wire.PieceOf(large, event.Piece)
		}
		p.event(strings.TrimPrefix(w[1], "post"), event)
	case "close":
		p.event(w[1], &wire.SocketEvent{Kind: wire.SocketEvent_CLOSE, Code: 1000})

	default:
		p.handle(w)
	}
}

// handle takes a step of the program's.
func (p *player) handle(w []string) {
	switch w[0] {
	case "put":
		p.call.Put(w[1], text(w[2]))
	case "fill":
		for _, key := range strings.Fields(strings.Join(w[1:], " ")) {
			p.call.Put(key, large)
		}
	case "delete":
		p.call.Delete(w[1])
	case "alarm":
		p.shard.SetAlarm(p.call, w[1], p.wall().Add(time.Duration(number(w[2]))*time.Millisecond), nil)
	case "send":
		p.call.Send(transcriptParty+w[1], text(w[2]), true)
	case "broadcast":
		p.call.Broadcast(text(w[1]), true, nil)
	case "disconnect":
		p.call.Disconnect(transcriptParty+w[1], 1000, "")
	case "ephemeral":
		p.call.BroadcastEphemeral(text(w[1]), true, nil)
	case "instance":
		p.instance = p.call.Instance()
		p.instance.UsedBy(p.call)
	case "queue", "queue-ephemeral":
		broadcast := map[bool]func(*Call, []byte, bool, []string){true: (*Call).Broadcast, false: (*Call).BroadcastEphemeral}[w[0] == "queue"]
		p.instance.Send(p.now, Send{Do: func(c *Call) { broadcast(c, text(w[1]), true, nil) }, Ephemeral: w[0] != "queue"})
	case "queue-transaction":
		p.instance.Submit(p.now, &Transaction{Done: func(_ []byte, err *wire.Error) { p.say("done %s %s", w[1], err.GetCode()) }})
	case "late":
		p.shard.LoseSend(p.now, p.call, transcriptParty+w[1])
	case "fail":
		p.shard.Finish(p.now, p.call, nil, wire.Errorf(wire.CodeActorError, "%s", cmp.Or(w[1], "no")))
	default:
		if !p.playPages(w) && !p.playTask(w) {
			panic("a transcript has the unknown step " + w[0])
		}
	}
}

func (p *player) commit() {
	for _, e := range p.save.Entries {
		if p.disk[string(e.Key)] = e.Value; e.Deleted {
			delete(p.disk, string(e.Key))
		}
	}
	if outbox := p.save.Outbox; outbox != nil {
		p.disk[string(wire.OutboxKey)] = wire.Marshal(&wire.Outbox{Epoch: outbox.Epoch, Next: outbox.Next})
	}
}

func (p *player) say(format string, args ...any) {
	line := strings.ReplaceAll(fmt.Sprintf(format, args...), transcriptParty, "")
	p.said = append(p.said, "  "+strings.Join(strings.Fields(line), " "))
}

func (p *player) Heartbeat() {}

func (p *player) Run(c *Call) {
	p.call = c
	switch {
	case c.closes():
		p.say("run %v %s %d", c.Event().Kind, c.Event().Connection, c.Event().Code)
	case c.Event() != nil:
		p.say("run %v %s %s", c.Event().Kind, c.Event().Connection, showBytes(c.Event().Data))
	case c.Transaction() != nil:
		p.say("run transaction")
	default:
		p.say("run %s", c.Request.Method)
	}
}

func (p *player) Send(f wire.Frame) {
	switch m := f.Body.(type) {
	case *wire.Save:
		p.save = m.CloneVT()
		p.say("Save %d: %s %s", m.Seq, showEntries(m.Entries), showPosts(m.Outbox.GetPosts()))
		if ephemeral := m.Outbox.GetEphemeral(); len(ephemeral) > 0 {
			p.say("Save %d carries %s", m.Seq, showPosts(ephemeral))
		}
	case *wire.ReadPage:
		p.sayRead(m)
	case *wire.Ephemeral:
		p.say("Ephemeral %s", showPosts(m.Posts))
	case *wire.Request:
		p.asked = m.Seq
		p.say("Request")
	case *wire.Reply:
		p.say("Reply %d: %s %s %s", m.Seq, showBytes(m.Body), m.Error.GetCode(), map[bool]string{true: "maybe"}[m.Error.GetMaybe()])
	default:
		p.say("%s", strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."))
	}
}

func showBytes(data []byte) string {
	if len(data) > 40 || slices.ContainsFunc(data, func(b byte) bool { return b < ' ' || b > '~' }) {
		return fmt.Sprintf("(%d bytes)", len(data))
	}
	return string(data)
}

func showEntries(entries []*wire.Entry) string {
	var shown []string
	for _, e := range entries {
		text := string(e.Key[:1])
		if strings.Contains("ucl", text) {
			text += "/" + string(e.Key[1:])
		}
		if e.Deleted {
			text = "-" + text
		} else if e.Key[0] == prefixUser {
			text += "=" + showBytes(e.Value)
		} else if alarm := new(wire.Alarm); e.Key[0] == wire.AlarmPrefix && alarm.UnmarshalVT(e.Value) == nil && alarm.Error != "" {
			text += "(" + alarm.Error + ")"
		}
		shown = append(shown, text)
	}
	slices.Sort(shown)
	return strings.Join(shown, " ")
}

func showPosts(posts []*wire.Post) (text string) {
	for _, post := range posts {
		what := showBytes(post.Data)
		if post.Size != 0 {
			what = fmt.Sprint("size ", post.Size)
		} else if post.Code != 0 {
			what = fmt.Sprint("close ", post.Code)
		}
		text += fmt.Sprintf(" [%d to %s: %s]", post.Number, cmp.Or(post.To, "all"), what)
	}
	return text
}
