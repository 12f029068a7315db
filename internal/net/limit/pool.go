package limit

import "sync/atomic"

const greed = 4

// fair is the one rule by which connections and memory are shared: a party may hold up to greed times what is still free.
// So one alone gets four fifths, the next four fifths of the rest, and a newcomer finds room.
func fair(held, free int64) bool { return held <= greed*free }

// Pool is an amount of memory that is shared out fairly. It takes no
// lock, so those who take at the same moment may each overdraw it by what they take.
type Pool struct {
	size, used atomic.Int64
}

// NewPool returns a pool of which one Share alone can take so many bytes.
func NewPool(alone int64) *Pool { return PoolOf(alone + alone/greed) }

// PoolOf returns a pool of so many bytes in all.
func PoolOf(size int64) *Pool {
	p := new(Pool)
	p.Resize(size)
	return p
}

// Resize changes how many bytes the pool has in all.
func (p *Pool) Resize(size int64) { p.size.Store(size) }

// Used returns what all of its shares hold.
func (p *Pool) Used() int64 { return p.used.Load() }

func (p *Pool) free() int64 { return p.size.Load() - p.used.Load() }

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
	if !fair(s.held.Load()+n, s.pool.free()-n) {
		return false
	}
	s.Add(bytes)
	return true
}

// TakeAtLeastOnce is Take, but never refuses a share that holds nothing, so that no number of others can stop it altogether.
func (s *Share) TakeAtLeastOnce(bytes int) bool {
	if s.held.Load() == 0 {
		s.Add(bytes)
		return true
	}
	return s.Take(bytes)
}

// room returns how much more the share could take.
func (s *Share) room() int64 { return (greed*s.pool.free() - s.held.Load()) / (greed + 1) }

// Return undoes a Take.
func (s *Share) Return(bytes int) { s.Add(-bytes) }

// Held returns what the share holds.
func (s *Share) Held() int { return int(s.held.Load()) }

// PoolSize returns how many bytes its pool has in all.
func (s *Share) PoolSize() int64 { return s.pool.size.Load() }

// Full reports whether the share holds something, and all that is fair.
func (s *Share) Full() bool {
	held := s.held.Load()
	return held > 0 && !fair(held, s.pool.free())
}

// Tight reports whether the share holds as much as is still free.
func (s *Share) Tight() bool {
	held := s.held.Load()
	return held > 0 && held >= s.pool.free()
}

// Add counts bytes that cannot be refused, until Return.
func (s *Share) Add(bytes int) {
	s.held.Add(int64(bytes))
	s.pool.used.Add(int64(bytes))
}
