package shard

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A frame whose records are not in memory is parked while they are fetched, and the leader goes on with others. To the protocol
// that is only a delay on the way. One sender's frames on one topic keep their order.
//
// The wait is not reported to gateways, which would hold back the calls of awake actors too. Questions have limits of their own.
const (
	// maxParkedBytes bounds the frames other than questions, each with parkedOverhead. Any more are handled at once, reads and all,
	// so the leader falls behind and says so.
	maxParkedBytes, parkedOverhead = 8 << 20, 1 << 10
	// maxParkedAsks is shared by namespaces. Any more are refused.
	maxParkedAsks = 8 << 10
	// A namespace's questions beyond so many give way to all other reads, so that its flood of wakes delays only its own.
	fewParkedAsks = 16
	// So many of those are fetched at a time. More would only hold their pages for longer, and be doubted for others' writes meanwhile.
	maxPatientFetches = 256
	// A question whose reads have not begun after askPatience is dropped, since its gateway is about to repeat it.
	// Once that has gone on for longer than a burst, such questions are refused.
	askPatience, longestBurst = 600 * time.Millisecond, 2 * time.Second
)

// parking is a leader's parked frames.
type parking struct {
	lines map[lineKey][]*parked // none is empty
	bytes int
	asks  limiter.Shares

	fetching int           // patient ones
	queued   []queuedFetch // behind those

	lateFrom, lateAt time.Duration // the first and the last of the latest run of questions that were late
}

type queuedFetch struct {
	key lineKey
	*parked
}

type lineKey struct {
	from  wire.Addr
	topic string
}

type parked struct {
	wire.Frame
	fetch        lead.Fetch
	bytes        int // 0 for a question
	begun, ready bool
}

// park reports whether it has taken a frame.
func (l *Leader) park(f wire.Frame) bool {
	k := l.parking
	topic, ok := topicOf(f.Body)
	if !ok {
		if heartbeat, _ := f.Body.(*wire.Heartbeat); heartbeat.GetGone() { // it ends a session, and so must follow its Saves
			l.unparkAll(f.From)
		}
		return false
	}
	key := lineKey{f.From, topic}
	if k.lines[key] == nil {
		if l.expect(f); !l.t.Unwant() {
			return false
		}
	}
	p := &parked{Frame: f}
	if m, asks := f.Body.(*wire.Ask); asks {
		namespace := wire.NamespaceOf(m.Key)
		if !k.asks.Admits(namespace, maxParkedAsks) && l.home.Cold(m.Key) {
			l.refuseForReads(f.From, m)
			return true
		}
		if k.asks.Admits(namespace, 2*maxParkedAsks) {
			k.asks.Add(namespace, 1)
			l.join(key, p)
			return true
		}
	} else if k.bytes < maxParkedBytes {
		p.bytes = parkedOverhead + f.Body.SizeVT()
		k.bytes += p.bytes
		l.join(key, p)
		return true
	}
	l.unpark(key)
	return false
}

// join puts a frame at the end of its line.
func (l *Leader) join(key lineKey, p *parked) {
	k := l.parking
	if m, asks := p.Body.(*wire.Ask); asks && m.Seq != 0 && l.home.Cold(m.Key) {
		p.fetch.Patient, p.fetch.Until = k.asks.Of(wire.NamespaceOf(m.Key)) > fewParkedAsks, l.t.Now+askPatience
	}
	p.fetch.Wants = func() {
		if !p.ready {
			l.expect(p.Frame)
		}
	}
	p.fetch.Done = func() { p.ready = true }
	k.lines[key] = append(k.lines[key], p)
	// Frames about one actor need the same records, so each waits for the one before it.
	if len(k.lines[key]) == 1 || key.topic == feedTopic || key.topic == copiesTopic {
		l.begin(key, p)
		l.advance(key)
	}
}

// begin starts a frame's reads, or has it wait for its turn. If it needs none it is ready at once, and the caller must advance its line.
func (l *Leader) begin(key lineKey, p *parked) {
	k := l.parking
	if p.begun = true; p.fetch.Patient && k.fetching >= maxPatientFetches {
		if l.t.With(&p.fetch, p.fetch.Wants); l.t.Unwant() {
			k.queued = append(k.queued, queuedFetch{key, p})
			return
		}
	}
	l.fetch(key, p)
}

func (l *Leader) fetch(key lineKey, p *parked) {
	k := l.parking
	if l.t.Fetch(&p.fetch); p.ready {
		return
	}
	if p.fetch.Patient {
		k.fetching++
	}
	p.fetch.Done = func() {
		p.ready = true
		if l.advance(key); p.fetch.Patient {
			k.fetching--
			l.fetchQueued()
		}
	}
}

func (l *Leader) fetchQueued() {
	for k := l.parking; k.fetching < maxPatientFetches && len(k.queued) > 0; {
		next := k.queued[0]
		k.queued[0], k.queued = queuedFetch{}, k.queued[1:]
		l.fetch(next.key, next.parked)
		l.advance(next.key)
	}
}

// advance handles the frames at the front of a line that are ready.
func (l *Leader) advance(key lineKey) {
	for line := l.parking.lines[key]; line != nil; line = l.parking.lines[key] {
		if !line[0].begun {
			l.begin(key, line[0])
		}
		if !line[0].ready {
			return
		}
		l.handleFirst(key)
	}
}

// unpark handles all of a line now, with whatever reads that takes.
func (l *Leader) unpark(key lineKey) {
	for l.parking.lines[key] != nil {
		l.handleFirst(key)
	}
}

// unparkAll does that for each of a sender's lines.
func (l *Leader) unparkAll(from wire.Addr) {
	var topics []string
	for key := range l.parking.lines {
		if key.from == from {
			topics = append(topics, key.topic)
		}
	}
	slices.Sort(topics)
	for _, topic := range topics {
		l.unpark(lineKey{from, topic})
	}
}

func (l *Leader) handleFirst(key lineKey) {
	k := l.parking
	line := k.lines[key]
	p := line[0]
	if line[0] = nil; len(line) == 1 {
		delete(k.lines, key)
	} else {
		k.lines[key] = line[1:]
		if !line[1].begun { // or else a busy key that cannot wake would be answered once for each trip to the disk
			line[1].fetch.Inherit(&p.fetch)
		}
	}
	p.ready, k.bytes = true, k.bytes-p.bytes
	m, asks := p.Body.(*wire.Ask)
	if asks {
		k.asks.Add(wire.NamespaceOf(m.Key), -1)
	}
	switch {
	case !p.fetch.Late:
		l.t.With(&p.fetch, func() { l.handle(p.Frame) })
	case k.noteLate(l.t.Now) < longestBurst:
		l.t.Note(event.Shed)
	default:
		l.refuseForReads(p.From, m)
	}
}

// noteLate returns for how long questions have been late, with no pause that would have let their repeats through.
func (k *parking) noteLate(now time.Duration) time.Duration {
	if k.lateAt == 0 || now-k.lateAt > longestBurst {
		k.lateFrom = now
	}
	k.lateAt = now
	return now - k.lateFrom
}

func (l *Leader) refuseForReads(from wire.Addr, m *wire.Ask) {
	if l.t.Note(event.Shed); m.Seq != 0 {
		l.t.SendNow(from, &wire.Answer{Seq: m.Seq, Error: wire.Errorf(wire.CodeOverloaded, "the key's shard is behind with reading its disk")})
	}
}
