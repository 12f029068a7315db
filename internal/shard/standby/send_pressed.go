package standby

// A home whose calls queue has next to no spare time, and each election there leaves a backlog. An actor in that would go on
// answering writes while its copy stood still. So a few at a time are pressed: of those that have been written to and are well
// behind, the oldest are sent as arrears are. So few cannot hurt calls after a cut, and they are no evidence of a strain.
// See journal/bugs/overload-starves-the-copy.md.
const maxPressed = 4

// press runs at each tick.
func (o *outbound) press() {
	if o.backlog.actors == 0 || !o.answering() || o.noRoom || o.s.succeeding {
		return
	}
	places := maxPressed
	for _, a := range o.all {
		if a.pressed = a.pressed && a.owed; a.pressed {
			places--
		}
	}
	for ; places > 0; places-- {
		a := o.oldestWritten()
		if a == nil {
			return
		}
		a.pressed, a.owed = true, true
	}
}

// oldestWritten returns the next actor to press, or nil. A seeding has none.
func (o *outbound) oldestWritten() (oldest *queued) {
	for _, a := range o.all {
		written := a.behind && !a.owed && a.dropped+len(a.saves) > 0 && a.namespace.mark.beat != 0
		if written && o.s.t.Now-a.oldest.at >= wellBehind && (oldest == nil || a.oldest.at < oldest.oldest.at) {
			oldest = a
		}
	}
	return oldest
}
