package lead

import (
	"crypto/sha256"
	"encoding/binary"
)

// Seal returns a keyed hash of one of this shard's beats, by which a host proves that it was really told of that beat.
// Otherwise a host could make up a high one, and the shard would erase every namespace's state as out of date.
func (t *Term) Seal(beat uint64) uint64 {
	if beat != t.sealed.beat {
		var room [32]byte
		sum := sha256.Sum256(binary.BigEndian.AppendUint64(append(room[:0], t.Progress.Secret...), beat))
		t.sealed.beat, t.sealed.seal = beat, binary.BigEndian.Uint64(sum[:])
	}
	return t.sealed.seal
}

// SealSave is Seal for the number of an actor's Save, as told to the host of one generation.
func (t *Term) SealSave(id string, generation uint64, number []byte) uint64 {
	var room [96]byte
	sealed := binary.BigEndian.AppendUint64(append(room[:0], t.Progress.Secret...), generation)
	sum := sha256.Sum256(append(append(sealed, number...), id...))
	return binary.BigEndian.Uint64(sum[:])
}
