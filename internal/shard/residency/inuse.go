package residency

import (
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// An actor of a kind that runs nowhere may go to any datacenter that has ever run it, or a retired kind would hold up an evacuation.
// But a kind whose actors were waiting to leave while it had hosts here is not retired: those are restarting, and the actors would be stranded.

// retiredAfter is how long such a kind must then have had no host.
const retiredAfter = 10 * time.Minute

// kindsInUse says when one of each kind's actors last had a host here, and nowhere to go. It has no more kinds than the catalog has had.
type kindsInUse map[string]time.Duration

func (all kindsInUse) amend(now time.Duration, n directory.Needs) directory.Needs {
	if at, waited := all[wire.KindOf(n.Key)]; waited && now-at < retiredAfter {
		n.Host = directory.Always
	}
	return n
}
