package host

import "berth.dev/berth/internal/wire"

// maxSpareWork covers the actors of one shard that are busy at once under a heavy load.
const maxSpareWork = 128

// spare is the memory that a shard uses again and again. Fresh memory would be in no cache.
type spare struct {
	work  []*work
	reply wire.Reply // the one that is being sent
}

func (s *spare) takeWork() *work {
	last := len(s.work) - 1
	if last < 0 {
		return new(work)
	}
	w := s.work[last]
	s.work[last], s.work = nil, s.work[:last]
	return w
}

func (s *spare) keepWork(w *work) {
	w.pending.others = nil // a hot actor's is large
	if len(s.work) < maxSpareWork {
		s.work = append(s.work, w)
	}
}
