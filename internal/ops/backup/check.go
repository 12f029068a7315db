package backup

import (
	"errors"
	"io"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Checker finds out whether a backup may replace an earlier file. It may only if no actor in that file can still need it:
// each has been destroyed, or its present home answers, and knows of no unreleased loss of writes that the file may have.
//
// It does not matter whether the new backup has the actor, since that may be with what a loss has left. So the two files are
// not compared, and memory holds only the keys of the questions that are under way.
type Checker struct {
	// Needed is an actor that may need the earlier file, once one has been found.
	Needed *wire.Omission
	// Err says why the earlier file could not be read. One that is damaged or cut short counts as far as it can be.
	Err error

	taker   *Taker
	earlier *Reader              // nil once it has been read
	due     []*wire.Backup       // yet to be asked
	lookups map[*wire.Backup]int // how many answers in a row have led to a question
	terms   map[uint32]uint64    // by shard: of the datacenter's last leader to have answered
}

// NewChecker is given a Taker that has finished, and an earlier backup of the same datacenter.
func NewChecker(taker *Taker, earlier *Reader) *Checker {
	return &Checker{taker: taker, earlier: earlier, lookups: map[*wire.Backup]int{}, terms: map[uint32]uint64{}}
}

// Next returns a question to ask until it is answered, or nil. If none is under way either, the check is over.
func (c *Checker) Next() (question *wire.Backup) {
	for len(c.due) == 0 && c.earlier != nil && c.Needed == nil {
		c.read()
	}
	if len(c.due) > 0 && c.Needed == nil {
		question, c.due = c.due[0], c.due[1:]
	}
	return question
}

// read takes the next record of the earlier file. The datacenter itself is asked first, since it knows where the actors are.
func (c *Checker) read() {
	bundle, err := c.earlier.nextRecord()
	if err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, errDamaged) && !errors.Is(err, errTruncated) {
			c.Err = err
		}
		c.earlier = nil
		return
	}
	if c.taker.MayLackWritesOf(bundle) {
		c.need(bundle.Actors[0].Key, "it may have lost writes in "+bundle.Home)
	}
	var wanted []*wire.Location
	for _, a := range bundle.Actors {
		if a.Part == 0 {
			wanted = append(wanted, &wire.Location{Key: a.Key, Id: a.Id, Home: c.taker.Header.Datacenter, Stays: a.Stays})
		}
	}
	read := &wire.EarlierBundle{Home: bundle.Home, Beat: bundle.Beat, Taken: c.earlier.Header.Taken}
	for some := range slices.Chunk(wanted, wire.MaxBundle) {
		c.due = append(c.due, &wire.Backup{Datacenter: some[0].Home, Shard: bundle.Shard, Term: c.terms[bundle.Shard], Wanted: some, Earlier: read})
	}
}

// Take is given a question's answer which is no error.
func (c *Checker) Take(question *wire.Backup, m *wire.BackedUp) error {
	lookups := c.lookups[question]
	delete(c.lookups, question)
	bundle := new(wire.Bundle)
	if err := bundle.UnmarshalVT(m.Data); err != nil {
		return err
	}
	if m.Datacenter == c.taker.Header.Datacenter {
		c.terms[question.Shard] = m.Term
	}
	switch {
	case len(bundle.Omitted) > 0:
		c.need(bundle.Omitted[0].Key, bundle.Omitted[0].Reason)
	case m.Datacenter == question.Earlier.Home && history{m.Beat, m.Skipped}.lacks(question.Earlier.Beat):
		c.need(question.Wanted[0].Key, "it may have lost writes in "+m.Datacenter)
	case len(m.Next) > 0: // an answer has room for all, so this node has taken the question for another kind
		c.need(string(m.Next), m.Datacenter+" did not answer for it")
	case len(bundle.Elsewhere) > 0 && lookups == maxLookups:
		c.need(bundle.Elsewhere[0].Key, "it keeps moving, or "+bundle.Elsewhere[0].Home+" has yet to learn that it is the home")
	}
	byHome := map[string]*wire.Backup{}
	for _, l := range bundle.Elsewhere {
		next := byHome[l.Home]
		if next == nil {
			next = &wire.Backup{Datacenter: l.Home, Shard: question.Shard, Earlier: question.Earlier}
			byHome[l.Home], c.lookups[next], c.due = next, lookups+1, append(c.due, next)
		}
		next.Wanted = append(next.Wanted, l)
	}
	return nil
}

// Fail is given a question that could not be answered. A home that does not answer may have been destroyed.
func (c *Checker) Fail(question *wire.Backup, why error) error {
	c.need(question.Wanted[0].Key, question.Datacenter+" could not be asked about it: "+why.Error())
	return nil
}

func (c *Checker) need(key, reason string) {
	if c.Needed == nil {
		c.Needed = &wire.Omission{Key: key, Reason: reason}
	}
}
