package testactor

import (
	"strconv"

	"github.com/cespare/xxhash/v2"
)

const (
	counterKey = "n"
	counterLen = 4 + 4 + 8 + 1
	chunkBytes = 512
)

// space is an actor's key-value space.
type space interface {
	Get(key string) ([]byte, bool)
	Put(key string, value []byte)
}

// state is one entry for the counter, and the rest in chunks, so that a write saves only what it changed.
type state struct {
	space space

	// The counter's entry.
	count  uint32
	size   int    // of all the chunks
	digest uint64 // the sum of their digests
	lost   bool

	damaged bool // as far as this call has looked
}

func load(space space) state {
	entry, ok := space.Get(counterKey)
	if len(entry) != counterLen {
		return state{space: space, damaged: ok}
	}
	return state{space: space, count: le.Uint32(entry), size: int(le.Uint32(entry[4:])), digest: le.Uint64(entry[8:]), lost: entry[16] != 0}
}

func (s *state) save() {
	entry := le.AppendUint32(make([]byte, 0, counterLen), s.count)
	entry = le.AppendUint64(le.AppendUint32(entry, uint32(s.size)), s.digest)
	s.space.Put(counterKey, append(entry, flag(s.lost)))
}

func (s *state) seed(req Request) {
	if s.size >= req.StateBytes {
		return
	}
	had := chunks(s.size)
	s.size = min(req.StateBytes, s.size+SeedBytes)
	for i := had; i < chunks(s.size); i++ {
		s.put(i, appendNoise(nil, min(chunkBytes, s.size-i*chunkBytes), req.Number<<16+uint64(i)))
	}
	s.save()
}

// write cuts a payload that is larger than the state, which keeps the size that it was drawn.
func (s *state) write(number uint64, payload []byte) {
	payload = payload[:min(len(payload), s.size)]
	places := (s.size-len(payload))/chunkBytes + 1
	for i := int(number % uint64(places)); len(payload) > 0 && !s.damaged; i++ {
		chunk := s.get(i)
		s.digest -= digest(i, chunk)
		payload = payload[copy(chunk, payload):]
		s.put(i, chunk)
	}
	s.count++
	s.save()
}

func (s *state) audit() {
	var sum uint64
	for i := range chunks(s.size) {
		sum += digest(i, s.get(i))
	}
	s.damaged = s.damaged || sum != s.digest
}

func (s *state) get(i int) []byte {
	chunk, ok := s.space.Get(strconv.Itoa(i))
	s.damaged = s.damaged || !ok
	return chunk
}

func (s *state) put(i int, chunk []byte) {
	s.digest += digest(i, chunk)
	s.space.Put(strconv.Itoa(i), chunk)
}

func chunks(size int) int { return (size + chunkBytes - 1) / chunkBytes }

func digest(i int, chunk []byte) uint64 { return xxhash.Sum64(chunk) * uint64(2*i+1) }
