package directory

import (
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// OriginOf reads which life a replica's data is from. It returns nil if the shard had not served as of that data.
// It needs no leader, so that a node can tell that its disk is a lost datacenter's before the store makes any use of it.
func OriginOf(replica kv.Reader, dc wire.DC) *wire.Origin {
	value, ok := replica.Get(LivesKey)
	if !ok {
		return nil
	}
	var progress wire.Progress
	lead.Decode(value, &progress)
	beat := progress.Seats[dc].Beat
	if beat == 0 {
		return nil
	}
	origin := &wire.Origin{Life: lifeOf(beat)}
	// Data that is itself from a lost life has replaced nothing, even if it has learned of the declaration.
	if first := progress.FirstLives[dc]; origin.Life >= first {
		origin.Replaces = first
	}
	return origin
}

// LivesKey is where a shard's store finds the value for ReadLives.
var LivesKey = []byte{byte(lead.Progress)}

// ReadLives returns the function by which a datacenter's stores read a shard's lives. See store.Lives.
func ReadLives(dc wire.DC) func(value []byte) (first, last, epoch uint64) {
	return func(value []byte) (first, last, epoch uint64) {
		var progress wire.Progress
		lead.Decode(value, &progress)
		if n := len(progress.Rejoins); n > 0 {
			epoch = progress.Rejoins[n-1].Epoch
		}
		return uint64(progress.EmptyUntilLife), uint64(lifeOf(progress.Seats[dc].Beat)), epoch
	}
}
