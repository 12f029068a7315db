// Package archive is the example of a large actor that `berth dev` hosts. Its keys are loaded on demand.
package archive

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"berth.dev/berth/actor"
)

type batch struct {
	From  uint32 `json:"from"`
	Keys  uint32 `json:"keys"`
	Bytes uint32 `json:"bytes"`
}

type filled struct {
	Keys uint32 `json:"keys"`
}

type query struct {
	Key uint64 `json:"key"`
}

type size struct {
	Bytes int `json:"bytes"`
}

// Kind returns default/archive. Its method fill takes {"from": I, "keys": N, "bytes": B}, and writes the entries I to I+N-1,
// each of B bytes. read takes {"key": I}, and answers {"bytes": B}, or fails if there is no such entry.
func Kind() actor.Kind {
	return actor.Spec[actor.NoState]{
		Name:        "archive",
		Lazy:        true,
		Methods:     actor.Methods[actor.NoState]{"fill": actor.JSON(fill), "read": actor.JSON(read)},
		OnStateLost: func(*actor.Context, *actor.NoState) error { return nil },
	}
}

func keyOf(i uint64) string { return fmt.Sprintf("%010d", i) }

func fill(ctx *actor.Context, _ *actor.NoState, b batch) (filled, error) {
	// The host would refuse far less, but only once the loop had ended.
	if b.Bytes > 2*actor.MaxWrites || b.Keys > actor.MaxWrittenKeys/8 || uint64(b.Keys)*uint64(b.Bytes) > 2*actor.MaxWrittenValues {
		return filled{}, fmt.Errorf("%w: one call writes at most %d bytes, and %d of keys", actor.ErrBadRequest, actor.MaxWrittenValues, actor.MaxWrittenKeys)
	}
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], b.From)
	value, noise := make([]byte, b.Bytes), rand.NewChaCha8(seed) // so that the disks cannot compress it
	for i := range uint64(b.Keys) {
		_, _ = noise.Read(value) // it cannot fail
		ctx.Put(keyOf(uint64(b.From)+i), value)
	}
	return filled{b.Keys}, nil
}

func read(ctx *actor.Context, _ *actor.NoState, q query) (size, error) {
	value, ok := ctx.Get(keyOf(q.Key))
	if !ok {
		return size{}, fmt.Errorf("there is no entry %d", q.Key)
	}
	return size{len(value)}, nil
}
