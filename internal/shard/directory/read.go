package directory

import (
	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// read asks a majority about a key. A version is chosen only once a majority has had a hand
// in it, so one of those asked has either decided it or knows a claim on it. The query
// then waits for that version, and whatever the local copy holds from there on is current.
type read struct {
	query    *Query
	answered quorum.Set
	needed   quorum.Set // beside a majority
	expiry   timer.Timer
}

func (d *Directory) read(q *Query) { d.readWith(q, 0) }

// readWith is a read that also waits for some datacenters.
func (d *Directory) readWith(q *Query, needed quorum.Set) {
	if err := d.NeedMajority(); err != nil {
		q.fail(err)
		return
	}
	d.t.Note(event.ReadFromMajority)
	d.readSeq++
	seq, r := d.readSeq, &read{query: q, needed: needed}
	d.reads[seq] = r
	r.expiry.Fire = func() { delete(d.reads, seq) }
	d.t.Timers.Set(&r.expiry, q.Expires)

	ask := &wire.Read{Term: d.t.NumberInLife(), Seq: seq, Key: q.Key}
	for _, p := range d.peers {
		d.t.SendNow(p.addr(), ask)
	}
	own := d.readResult(ask)
	d.t.Confirm(func() { d.count(d.t.DC(), own) })
}

func (d *Directory) readResult(m *wire.Read) *wire.ReadResult {
	result := &wire.ReadResult{Term: m.Term, Seq: m.Seq, Decided: d.Binding(m.Key)}
	if v := d.open[m.Key]; v != nil {
		result.Claim = v.instance.Claim()
	}
	return result
}

// onRead confirms its lead before it answers, since a deposed leader may lack a vote that its successor has cast.
func (d *Directory) onRead(from *peer, m *wire.Read) {
	f := d.t.Frame(from.addr(), d.readResult(m))
	d.t.Confirm(func() { d.t.Transmit(f) })
}

func (d *Directory) onReadResult(from *peer, m *wire.ReadResult) {
	if m.Term == d.t.NumberInLife() {
		d.count(from.dc, m)
	}
}

// count takes one datacenter's answer to a read. With a majority of them, the query goes on.
func (d *Directory) count(from wire.DC, m *wire.ReadResult) {
	r := d.reads[m.Seq]
	if r == nil {
		return
	}
	q := r.query
	d.Learn(m.Decided)
	if m.Claim != nil {
		q.atLeast = max(q.atLeast, m.Claim.Version)
		d.hearOf(m.Claim)
	}
	r.answered = r.answered.With(from)
	// Its own answer shows that this leader is not deposed. One that is may have slept through a whole change of voters.
	if r.answered.Has(d.t.DC()) && d.consensus.Voters.Quorum(r.answered) && r.needed&^r.answered == 0 {
		delete(d.reads, m.Seq)
		d.t.Timers.Stop(&r.expiry)
		q.verified, q.heard = true, q.heard|r.answered
		d.advance(q)
	}
}

// onceCurrent answers an operator's command with its refusal, or else once a majority has confirmed this shard's copy of a record.
// A datacenter that is cut off would otherwise say that what is wanted is so already.
func (d *Directory) onceCurrent(key string, refusal *wire.Error, answer func(*wire.Error)) {
	if refusal != nil {
		answer(refusal)
		return
	}
	d.Resolve(&Query{Key: key, Need: Authoritative, Expires: d.t.Now + wire.MaxTimeout, Done: func(r Result) { answer(r.Err) }})
}
