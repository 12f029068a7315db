package check

// destroyIsFinal checks P4: once a destroy is acknowledged only a routine lookup may name its
// actor, and what was meant for one actor never reaches the key's next.
func (k *key) destroyIsFinal() {
	for _, l := range k.lives {
		for _, op := range l.ops {
			if k.outlives(op, l) {
				k.violate(P4, []*Op{l.destroy, op}, "actor %v was still there after its destroy", l.id)
			}
			if op.Pin != 0 && op.Pin != l.id {
				k.violate(P4, []*Op{op}, "a %v pinned to %v reached %v", op.Kind, op.Pin, l.id)
			}
		}
	}
	k.checkRetriesStayPinned()
}

// outlives reports whether a successful operation found an actor after its destroy was acknowledged.
func (k *key) outlives(op *Op, l *life) bool {
	return l.destroy != nil && op.Kind != Lookup && k.before(l.destroy, op)
}

// checkRetriesStayPinned lets a call go on only after an outcome query, and to the actor that it named, if any. If that was wrong, P6 finds a write too many.
func (k *key) checkRetriesStayPinned() {
	reached := map[uint64]ID{}
	for _, a := range k.attempts {
		switch outcomeQuery := a.Flags&OutcomeQuery != 0; {
		case outcomeQuery && a.Code == NotFound:
			delete(reached, a.Op)
		case a.ID != 0 && (a.Flags&Maybe != 0 || outcomeQuery && a.Code == OK):
			reached[a.Op] = a.ID
		}
	}
	if len(reached) == 0 {
		return
	}
	for _, op := range k.ops {
		id, ok := reached[op.Number]
		if ok && op.Code == OK && (op.Kind == Call || op.Kind == Destroy) && op.actor() != id {
			k.violate(P4, []*Op{op}, "a %v that may have reached %v was retried on %v", op.Kind, id, op.actor())
		}
	}
}
