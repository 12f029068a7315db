package check

// oneActorPerKey checks P1: the key's answers are those of a register that holds at most one actor at a time.
func (k *key) oneActorPerKey(directory linearization) {
	if op := directory.uncaused; op != nil {
		k.violate(P1, []*Op{op}, "actor %v was there before anyone asked for one", op.actor())
	}
	if directory.wrongActor != nil {
		k.violate(P1, directory.wrongActor, "no order of these answers has one actor at a time, living until it is destroyed")
	}
	for _, l := range k.lives {
		var creator *Op
		for _, op := range l.ops {
			if !op.Has(Created) {
				continue
			}
			if creator != nil {
				k.violate(P1, []*Op{creator, op}, "actor %v was created twice", l.id)
			}
			creator = op
		}
	}
	for _, op := range k.ops {
		if op.Code == OK && op.actor() == 0 && op.Kind != Reschedule && op.Kind != Move {
			k.violate(P1, []*Op{op}, "a %v succeeded without naming an actor", op.Kind)
		}
	}
}
