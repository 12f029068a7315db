package directory

// Standing is how this shard stands with its like in another datacenter.
type Standing struct {
	Leased bool   // it holds that home's freshness lease
	Lag    uint64 // the entries of that home's feed that it knows itself to lack
}

// Standings returns one for each datacenter. Its own is empty.
func (d *Directory) Standings() []Standing {
	standings := make([]Standing, len(d.peers)+1)
	for _, p := range d.peers {
		standings[p.dc] = Standing{Leased: d.t.Now < p.held.until, Lag: p.held.position - min(p.held.position, p.seat.Applied)}
	}
	return standings
}

// Lost has a bit for each other datacenter that has been declared lost, and not replaced.
func (d *Directory) Lost() (bits uint32) {
	for _, dc := range d.consensus.Lost {
		bits |= 1 << dc
	}
	return bits
}

// Joining has a bit for each added datacenter that this shard has never heard to serve.
func (d *Directory) Joining() uint32 {
	return uint32(d.peersThat(func(p *peer) bool { return d.wasAdded(p.dc) && p.seat.Beat == 0 }))
}
