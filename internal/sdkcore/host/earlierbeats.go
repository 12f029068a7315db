package host

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// earlierBeats has the highest beat at the start of each of a host's last sessions, oldest first. Any may show a loss
// that the shard has yet to ask about, since its questions can be lost.
type earlierBeats []*wire.SealedBeat

func (e *earlierBeats) keep(beat, seal uint64) {
	if all := *e; beat != 0 && (len(all) == 0 || all[len(all)-1].Beat != beat) {
		*e = append(slices.Clone(all[max(0, len(all)-wire.MaxOlderBeats):]), &wire.SealedBeat{Beat: beat, Seal: seal})
	}
}

func (e *earlierBeats) addTo(m *wire.Witness) *wire.Witness {
	if all, last := *e, len(*e)-1; last >= 0 {
		m.EarlierBeat, m.EarlierSeal, m.Older = all[last].Beat, all[last].Seal, all[:last]
	}
	return m
}
