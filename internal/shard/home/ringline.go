package home

import "berth.dev/berth/internal/wire"

// maxInLane bounds a lane's rings, but for alarms that are set for the past. So a new one is soon first.
const maxInLane = 512

// lane names the rings that wait in the order of their coming: those of one kind that were found on time, or else those that were found late.
// So neither a backlog nor another kind keeps an alarm waiting that has just become due.
type lane struct {
	kind string
	late bool
}

// ringLine has the rings that are yet to be sent, of which some may have ended. Namespaces take turns, and so do each one's lanes.
type ringLine struct {
	lanes   map[lane][]*ring
	lanesOf map[string][]lane // by namespace, the next first
	turns   []string
	length  int
}

func newRingLine() ringLine { return ringLine{lanes: map[lane][]*ring{}, lanesOf: map[string][]lane{}} }

func (q *ringLine) hasRoom(in lane) bool { return len(q.lanes[in]) < maxInLane }

func (q *ringLine) push(r *ring, in lane) {
	if namespace := wire.NamespaceOf(in.kind); len(q.lanes[in]) == 0 {
		if len(q.lanesOf[namespace]) == 0 {
			q.turns = append(q.turns, namespace)
		}
		q.lanesOf[namespace] = append(q.lanesOf[namespace], in)
	}
	q.lanes[in] = append(q.lanes[in], r)
	r.inLine, q.length = true, q.length+1
}

func (q *ringLine) pop() *ring {
	namespace := q.turns[0]
	from, lanes := q.lanesOf[namespace][0], q.lanesOf[namespace][1:]
	rings := q.lanes[from]
	r := rings[0]
	if rings[0] = nil; len(rings) == 1 {
		delete(q.lanes, from)
	} else {
		q.lanes[from], lanes = rings[1:], append(lanes, from)
	}
	if q.turns = q.turns[1:]; len(lanes) == 0 {
		delete(q.lanesOf, namespace)
	} else {
		q.lanesOf[namespace], q.turns = lanes, append(q.turns, namespace)
	}
	r.inLine, q.length = false, q.length-1
	return r
}
