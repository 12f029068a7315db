package directory

import (
	"google.golang.org/protobuf/encoding/protowire"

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

// These are the numbers of some fields of wire.Progress. Every replica reads its lives from each that is saved, which an idle
// shard does four times a second. To decode all of it was a tenth of an idle node's work.
const progressSeats, progressRejoins, progressEmptyUntilLife = 3, 48, 123

// ReadLives returns the function by which a datacenter's stores read a shard's lives. See store.Lives.
func ReadLives(dc wire.DC) func(value []byte) (first, last, epoch uint64) {
	return func(value []byte) (first, last, epoch uint64) {
		var seat wire.Seat
		var rejoin wire.Rejoin
		for seats := wire.DC(0); len(value) > 0; {
			number, kind, tag := protowire.ConsumeTag(value)
			end := tag + protowire.ConsumeFieldValue(number, kind, value[tag:])
			field := value[tag:end]
			switch value = value[end:]; number {
			case progressSeats:
				if seats++; seats == dc+1 {
					field, _ = protowire.ConsumeBytes(field)
					lead.Decode(field, &seat)
				}
			case progressRejoins:
				field, _ = protowire.ConsumeBytes(field)
				rejoin.Reset()
				lead.Decode(field, &rejoin)
			case progressEmptyUntilLife:
				first, _ = protowire.ConsumeVarint(field)
			}
		}
		return first, uint64(lifeOf(seat.Beat)), rejoin.Epoch
	}
}
