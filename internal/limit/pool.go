package limit

import "sync/atomic"

const greed = 4

// fair is the one rule by which connections and memory are shared: a party may hold up to greed times what is still free.
// So one alone gets four fifths, the next four fifths of the rest, and a newcomer finds room.
func fair(held, free int64) bool { return held <= greed*free }

// Pool is an amount of memory that is shared out fairly. It takes no
// lock, so those who take at the same moment may each overdraw it by what they take.
type Pool struct {
	size int64
	used atomic.Int64
}

// NewPool returns a pool of which one Share alone can take so many bytes.
func NewPool(alone int64) *Pool { return &Pool{size: alone + alone/greed} }

// Share is what one party holds of a Pool.
type Share struct {
	pool *Pool
	held atomic.Int64
}

// NewShare returns one that holds nothing.
func (p *Pool) NewShare() *Share { return &Share{pool: p} }

// Take counts bytes until Return, or refuses them.
func (s *Share) Take(bytes int) bool {
	n := int64(bytes)
	if !fair(s.held.Load()+n, s.pool.size-s.pool.used.Load()-n) {
		return false
	}
	s.add(bytes)
	return true
}

// Return undoes a Take.
func (s *Share) Return(bytes int) { s.add(-bytes) }

func (s *Share) add(bytes int) {
	s.held.Add(int64(bytes))
	s.pool.used.Add(int64(bytes))
}
