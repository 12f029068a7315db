package check

import (
	"math/rand/v2"
	"slices"
	"time"
)

var fiveDatacenters = Run{
	Datacenters: []string{"us-east", "us-west", "eu-west", "eu-central", "ap-northeast"},
	NodesPerDC:  3,
}

// traffic describes the operations on one key of a generated history.
type traffic struct {
	ops      int
	over     time.Duration // they take effect at random instants of this long
	slack    time.Duration // and are sent and answered up to this long before and after
	changes  float64       // the share of destroys, moves and reschedules
	failures float64       // the share that fail for no reason, half of them with "maybe"
	executed bool          // record executions too
}

// model is a correct Berth that does one thing at a time. Its histories must pass every check.
type model struct {
	*rand.Rand
	history *History
	cut     Fault // none if In is empty
	lose    Fault
	clocks  [5]time.Duration // how far ahead each origin's clock is
	numbers uint64

	traffic
	key   Key
	actor Op                   // what a call would answer; no ID if there is no actor
	past  []Op                 // every actor so far
	told  map[ID]time.Duration // when a caller first heard of each
}

func newModel(seed uint64, run Run, faults ...Fault) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), history: NewHistory(run)}
	for i := range m.clocks {
		m.clocks[i] = m.upTo(run.Skew)
	}
	for _, f := range faults {
		m.history.AddFault(f)
		if f.Kind == Cut {
			m.cut = f
		} else {
			m.lose = f
		}
	}
	return m
}

func (m *model) upTo(d time.Duration) time.Duration { return time.Duration(m.Int64N(int64(d) + 1)) }
func (m *model) chance(p float64) bool              { return m.Float64() < p }

// working draws a datacenter that has not been lost.
func (m *model) working(now time.Duration) DC {
	for {
		if dc := DC(m.IntN(5)); now < m.lose.Start || !m.lose.In.Has(dc) {
			return dc
		}
	}
}

// play adds the operations of one key.
func (m *model) play(key Key, t traffic) *model {
	m.traffic, m.key, m.actor, m.past, m.told = t, key, Op{}, nil, map[ID]time.Duration{}
	if m.chance(0.5) {
		m.create(DC(m.IntN(5)))
		m.actor.Count, m.told[m.actor.ID] = m.Uint32N(3), -Forever
		m.history.AddActor(Actor{ID: m.actor.ID, Key: key, Count: m.actor.Count, Home: m.actor.Home})
	}
	instants := make([]time.Duration, t.ops)
	for i := range instants {
		instants[i] = m.upTo(t.over)
	}
	slices.Sort(instants)
	for _, now := range instants {
		m.one(now)
	}
	return m
}

func (m *model) one(now time.Duration) {
	homeLost := m.actor.ID != 0 && now >= m.lose.Start && m.lose.In.Has(m.actor.Home)
	if homeLost && now >= m.lose.End {
		m.actor.Home, m.actor.Count, m.actor.Flags, homeLost = m.working(now), 0, Lost, false
		m.restart()
	} else if m.chance(m.changes) {
		m.restart() // it slept
	}

	op := m.draw(now)
	switch {
	case homeLost || m.cutOff(&op, now):
		op.Code = Unavailable
	case !m.chance(m.failures):
		m.perform(&op, now)
	case m.chance(0.5):
		if op.Kind == Call && op.creates() && m.actor.ID == 0 && m.chance(0.5) {
			m.create(op.Origin)
		}
		op.Code = Overloaded
	default:
		if unseen := op; m.chance(0.5) {
			m.perform(&unseen, now)
		}
		op.Code, op.Answered = Timeout, op.Sent+m.upTo(op.Answered-op.Sent) // perhaps before it took effect
		op.Flags |= Maybe
	}

	if at, ok := m.told[op.ID]; op.ID != 0 && (!ok || op.Answered < at) {
		m.told[op.ID] = op.Answered
	}
	op.Sent, op.Answered = op.Sent+m.clocks[op.Origin], op.Answered+m.clocks[op.Origin]
	m.history.Add(op)
}

func (m *model) draw(now time.Duration) Op {
	m.numbers++
	op := Op{Number: m.numbers, Key: m.key, Origin: m.working(now), Sent: now - m.upTo(m.slack), Answered: now + m.upTo(m.slack)}
	op.Kind = []Kind{Call, Call, Call, Call, GetOrCreate, Lookup, LookupAuth}[m.IntN(7)]
	if m.chance(m.changes) {
		op.Kind = []Kind{Destroy, Move, Reschedule}[m.IntN(3)]
	}
	switch op.Kind {
	case Call:
		op.Flags = []Flags{0, 0, Write, Write, NoCreate, NoCreate | Write}[m.IntN(6)]
	case Move:
		op.To = m.working(now)
	case GetOrCreate, Lookup, LookupAuth:
		return op
	}
	if len(m.past) > 0 && (op.Kind != Call && m.chance(0.7) || m.chance(0.1)) {
		id := m.recent().ID
		if at, ok := m.told[id]; ok && at < op.Sent {
			op.Pin = id
		}
	}
	return op
}

func (m *model) recent() Op { return m.past[max(0, len(m.past)-1-m.IntN(4)/3)] }

// cutOff reports whether P5 lets the operation fail.
func (m *model) cutOff(op *Op, now time.Duration) bool {
	away := m.cut.In
	if now < m.cut.Start || now > m.cut.End+healing {
		return false
	}
	if away.Has(op.Origin) {
		own := m.actor.ID != 0 && m.actor.Home == op.Origin && (op.Pin == 0 || op.Pin == m.actor.ID)
		return !own || op.Kind == Destroy || op.Kind == Move
	}
	return m.actor.ID != 0 && (away.Has(m.actor.Home) || op.Kind == Move && away.Has(op.To))
}

func (m *model) create(home DC) {
	m.actor = Op{ID: ID(m.Uint64() | 1), Home: home}
	m.restart()
	m.past = append(m.past, m.actor)
}

func (m *model) restart() {
	m.actor.Generation++
	m.actor.Host = uint16(m.IntN(100))
}

func (m *model) perform(op *Op, now time.Duration) {
	a := &m.actor
	switch {
	case op.Kind == Lookup && len(m.past) > 0 && m.chance(0.5):
		stale := m.recent()
		op.ID, op.Home = stale.ID, stale.Home
		return
	case op.Pin != 0 && op.Pin != a.ID:
		op.Code = StaleActor
		return
	case a.ID == 0 && !op.creates():
		op.Code = NotFound
		return
	case a.ID == 0:
		m.create(op.Origin)
		op.Flags |= Created
	}
	op.ID, op.Home = a.ID, a.Home
	switch op.Kind {
	case Call:
		if op.Has(Write) {
			a.Count++
		}
		op.Generation, op.Host, op.Count, op.Flags = a.Generation, a.Host, a.Count, op.Flags|a.Flags
		if m.executed {
			m.history.AddExecution(Execution{
				Op: op.Number, Start: now, End: now, Key: m.key, ID: a.ID,
				Generation: a.Generation, Host: a.Host, Home: a.Home, Released: true,
			})
		}
	case Destroy:
		if *a = (Op{}); m.chance(m.failures) { // the answer was lost, and the retry came too late
			op.ID, op.Code, op.Flags = 0, StaleActor, Maybe
		}
	case Move:
		if a.Home != op.To {
			a.Home = op.To
			m.restart()
		}
	case Reschedule:
		m.restart()
	}
}
