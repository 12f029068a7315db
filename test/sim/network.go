package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

const (
	maxDCs = 9
	// A datacenter's machines are its nodes, its hosts, and its client.
	firstHost, clientMachine, machinesPerDC = 7, 10, 11

	localDelay = 400 * time.Microsecond
	// The longest round trip is then the design's 150 ms.
	longestDelay = 75 * time.Millisecond
	// digested is how much of a frame or batch counts towards the digest.
	digested = 512
	// A trace gives only the size of a larger frame, since formatting those could take minutes.
	longestTraced = 16 << 10
)

// network is harsher than TCP: it may also reorder any frames, and repeat those of the protocols that allow it.
// As on a real connection, no frame arrives more than wire.MaxFrameAge after it left, or at a later process.
type network struct {
	delay  [maxDCs][maxDCs]time.Duration
	cables [maxDCs * machinesPerDC][maxDCs * machinesPerDC]cable
	slow   int // faults that double the wide-area delay
	noisy  int // faults that lose, hold and repeat frames
	noise  int // one frame in so many suffers each of those

	expires time.Duration // when the frame that is being delivered becomes too old

	repeated map[question]bool // see losesRefusal
}

// question names one of a gateway's Asks.
type question struct {
	from  wire.Addr
	shard wire.Shard
	seq   uint64
}

// cable is one direction between two machines.
type cable struct {
	cuts     int
	since    time.Duration
	streamed time.Duration // when the last frame of a stream is due
	stalls   int
	stalled  []func() // the arrivals that wait for the end of those
}

func (w *world) layCables() {
	for a := range w.datacenters {
		w.layCablesOf(a)
	}
	w.network.noise, w.network.repeated = pick(w, 5, 15, 50), map[question]bool{}
}

// layCablesOf joins a datacenter to those before it.
func (w *world) layCablesOf(a int) {
	for b := range a {
		d := longestDelay/8 + w.upTo(longestDelay*7/8)
		w.network.delay[a][b], w.network.delay[b][a] = d, d
	}
}

func (w *world) cable(from, to *process) *cable { return &w.network.cables[from.machine][to.machine] }

// sever cuts the cables from some machines to others, and returns how to mend them.
func (w *world) sever(from, to []*process) (mend func()) {
	add := func(n int) {
		for _, a := range from {
			for _, b := range to {
				c := w.cable(a, b)
				if c.cuts == 0 {
					c.since = w.now
				}
				c.cuts += n
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// reaches reports whether two processes can have a round trip now.
func (p *process) reaches(other *process) bool {
	return p.state == running && other.state == running && p.w.cable(p, other).cuts == 0 && p.w.cable(other, p).cuts == 0
}

// silence is how long p has heard nothing from another process.
func (p *process) silence(other *process) (d time.Duration) {
	if other.state != running {
		d = p.w.now - other.silent
	}
	if c := p.w.cable(other, p); c.cuts > 0 {
		d = max(d, p.w.now-c.since)
	}
	return d
}

// connected reports whether p believes in its connection to another process.
func (p *process) connected(other *process) bool { return p.silence(other) < wire.MaxFrameAge }

// send reports false if the frame certainly did not leave.
func (p *process) send(to *process, f wire.Frame) bool {
	if !p.connected(to) {
		return false
	}
	w, encoded := p.w, f.Append(nil)
	if len(encoded) > wire.LengthSize+wire.MaxFrame { // a real connection would drop it
		w.failf("too large: a %T has %d bytes", f.Body, len(encoded))
	}
	w.witness(xxhash.Sum64(encoded[:min(len(encoded), digested)]))
	w.costs.countFrame(p, to, f, len(encoded))
	w.spring(p, to, f.Body)
	w.carry(p, to, encoded, f)
	if w.suffers() && !gateway.Takes(f.Body) {
		w.note("sim: repeated a frame")
		if ask, ok := f.Body.(*wire.Ask); ok && acts(ask) {
			w.network.repeated[question{f.From, f.Shard, ask.Seq}] = true
		}
		w.carry(p, to, encoded, f)
	}
	return true
}

// acts reports whether an Ask may itself be its caller's operation, as opposed to a step that only finds things out.
func acts(m *wire.Ask) bool {
	switch m.Op {
	case wire.Op_DESTROY, wire.Op_MOVE, wire.Op_RESCHEDULE:
		return m.Token != 0
	case wire.Op_GET_OR_CREATE, wire.Op_DECLARE_LOST:
		return true
	}
	return false
}

// losesRefusal reports whether a frame for a gateway refuses, for certain, an Ask that acts and that the network has repeated.
//
// No real link or relay repeats a frame. A leader gets a question twice only if its gateway asks again, and that gateway then
// takes no refusal for a "no". So both copies are delivered, to try the leader, and the gateway is left to time out and doubt.
func (n *network) losesRefusal(to wire.Addr, f wire.Frame) bool {
	m, ok := f.Body.(*wire.Answer)
	return ok && m.Error != nil && !m.Error.Maybe && n.repeated[question{to, f.Shard, m.Seq}]
}

func (w *world) suffers() bool { return w.network.noisy > 0 && w.oneIn(w.network.noise) }

func (w *world) delay(from, to *process) time.Duration {
	d := w.network.delay[from.dc.index][to.dc.index]
	if w.network.slow > 0 {
		d *= 2
	}
	return d + w.upTo(localDelay+d/16) + from.linkDelay + to.linkDelay
}

func (w *world) carry(from, to *process, encoded []byte, f wire.Frame) {
	if w.suffers() {
		return
	}
	delay, expires := w.delay(from, to), w.now+wire.MaxFrameAge
	if c := w.cable(from, to); inStream(f.Body) { // or few streams would survive; noise still reorders them
		c.streamed = max(c.streamed+1, w.now+delay)
		delay = c.streamed - w.now
	}
	if w.suffers() {
		delay += w.spread(wire.MaxFrameAge)
	}
	if f.Lazy {
		delay += w.spread(wire.MaxLaziness)
	}
	reading := w.translate(from, to, f.Body)
	var arrive func()
	arrive = func() {
		switch c := w.cable(from, to); {
		case w.now >= expires:
		case c.stalls > 0:
			c.stalled = append(c.stalled, arrive)
		case to.state != running:
			to.do(arrive)
		case c.cuts == 0:
			w.network.expires = expires
			to.hear(from, parse(encoded, reading))
		case w.oneIn(2): // it is sent again, and gets through if the cut is short
			w.after(w.upTo(time.Second), arrive)
		}
	}
	w.after(delay, arrive)
}

func parse(encoded []byte, translated int64) wire.Frame {
	f, err := wire.ParseFrame(encoded[wire.LengthSize:])
	if err != nil {
		panic(err)
	}
	// A real connection would translate this to the receiver's clock. Most seeds drop it, which lets late requests run,
	// and is harsher: no other promise may depend on deadlines.
	if reading := wire.ClockReading(f.Body); reading != nil {
		*reading = translated
	}
	return f
}

func (p *process) hear(from *process, f wire.Frame) {
	if _, packet := f.Body.(*wire.Replication); p.w.trace != nil && !packet {
		p.logf("from %s %s", from.name, describe(f))
	}
	p.receive(from, f)
}

func describe(f wire.Frame) string {
	kind := strings.TrimPrefix(fmt.Sprintf("%T", f.Body), "*wire.")
	if size := f.Body.SizeVT(); size > longestTraced {
		return fmt.Sprintf("shard %d %s of %d bytes", f.Shard, kind, size)
	}
	if f.To.IsLeader() {
		return fmt.Sprintf("shard %d %v(life %d)>%v(life %d) %s{%v}", f.Shard, f.From, f.FromLife, f.To, f.ToLife, kind, f.Body)
	}
	return fmt.Sprintf("shard %d %s{%v}", f.Shard, kind, f.Body)
}
