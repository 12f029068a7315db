package workload

import (
	"container/heap"
	"time"
)

// crowd is what is left of a storm on one of its keys.
type crowd struct {
	arrivals
	key   Key
	storm int
}

// crowds is a heap, with the crowd whose operation falls due next on top.
type crowds []*crowd

func (c crowds) Len() int           { return len(c) }
func (c crowds) Less(i, j int) bool { return c[i].due < c[j].due }
func (c crowds) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *crowds) Push(x any)        { *c = append(*c, x.(*crowd)) }

func (c *crowds) Pop() any {
	last := (*c)[len(*c)-1]
	*c = (*c)[:len(*c)-1]
	return last
}

// earliest is t, or when a crowd's next operation falls due if that is sooner.
func (c crowds) earliest(t time.Duration) time.Duration {
	if len(c) == 0 {
		return t
	}
	return min(t, c[0].due)
}

// gather starts a storm. Its keys take no slot, since it comes on top of the phase.
func (s *schedule) gather(index int) {
	storm := s.w.Storms[index]
	for range storm.Count {
		c := &crowd{arrivals: newArrivals(s.r, storm.AtS.Duration(), storm.ForS, storm.Rates), storm: index}
		switch *storm.Key {
		case NewKey:
			c.key = s.keys.fresh()
		case ColdKey:
			c.key = s.keys.cold(storm.In[0])
		default:
			c.key = *s.keys.anySlot(s.r, storm.In[0])
		}
		heap.Push(&s.crowds, c)
	}
}

func (s *schedule) stormOp() Op {
	c := s.crowds[0]
	in := s.w.Storms[c.storm].In
	op := Op{Key: c.key, Class: StormKey, Storm: c.storm, Origin: in[s.r.IntN(len(in))]}
	op.Due, op.Verb = c.take(s.r)
	if op.Verb == Move {
		op.To = s.another(s.keys.home(c.key, in[0]))
		s.keys.moved[s.seat(c.key, op.To)] = op.To
	}
	if c.total == 0 {
		heap.Pop(&s.crowds)
	} else {
		heap.Fix(&s.crowds, 0)
	}
	return op
}
