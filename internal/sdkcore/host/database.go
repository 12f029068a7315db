package host

import "berth.dev/berth/internal/wire"

// Reads and deletes must work past a quota and on a full disk. In a database a delete writes whole pages and may grow the file,
// and a migration must run before either. So those are known by their statements, and draw on the tolerance that hooks have.

// statements is what a call's SQL has been for.
type statements struct {
	excused     int64
	adds, wrote bool
}

// NoteStatements follows each write of a handler to its database, with the fields of its dbfile.Effect.
func (c *Call) NoteStatements(excused int64, adds bool) {
	c.sql = statements{excused: c.sql.excused + excused, adds: c.sql.adds || adds, wrote: true}
}

// relievesDatabase reports whether a call's SQL has only deleted and migrated, and the call writes little else.
func (c *Call) relievesDatabase() bool {
	if !c.sql.wrote || c.sql.adds {
		return false
	}
	written := c.written() - c.writes.size
	for key, value := range c.writes.all() {
		if value != nil && !wire.InDatabase(key) {
			written += len(key) + len(value)
		}
	}
	return written <= maxDeleteBytes
}

// unpaid returns what the home will count against the rate of a call's namespace.
func (c *Call) unpaid(growth int64, reply []byte) need {
	return need{written: int32(max(0, int64(c.written()+len(reply))+wire.ShrinkCredit*min(growth, 0)))}
}

// excused reports whether a call may grow past a quota for its deletes and migrations, or because it closes a socket. That is bounded
// by the actor's size, since every delete or close could add something, and the home's own bound starts again in each generation.
func (c *Call) excused(growth int64, q *quota) bool {
	limit := q.limitOf(c.actor)
	tidies := c.sql.wrote && (growth <= c.sql.excused || c.relievesDatabase()) && (!c.sql.adds || !q.receiptsFull)
	return (tidies || c.closes()) && (growth == 0 || c.actor.size.State+growth-limit <= max(limit, MaxWrittenValues))
}
