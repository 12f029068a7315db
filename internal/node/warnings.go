package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

const (
	// A host that has vanished is missed for this long, since its successor may have another name.
	missedFor   = 5 * time.Minute
	maxVanished = 16
	// Requests keep failing if some did in three of the last five seconds. Fewer may be a start, or a burst.
	samplesKept, samplesFailing = 5, 3
)

// warnings remembers, for the status, what has lately gone wrong.
type warnings struct {
	mu       sync.Mutex
	vanished []vanishing
	samples  []gateway.Stats // one a second, oldest first
}

type vanishing struct {
	host string
	at   time.Time
}

func (o *warnings) sample(v gateway.Stats) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.samples = append(o.samples[max(0, len(o.samples)-samplesKept):], v)
}

// keepsRising reports whether a counter went up in most of the last few seconds. The caller holds the lock.
func (o *warnings) keepsRising(count func(*gateway.Stats) uint64) bool {
	rises := 0
	for i := 1; i < len(o.samples); i++ {
		if count(&o.samples[i]) > count(&o.samples[i-1]) {
			rises++
		}
	}
	return rises >= samplesFailing
}

// partFromHost logs the end of a connection to a host, and remembers a host that went without saying that it would.
func (n *node) partFromHost(last *wire.Heartbeat, why error) {
	if last == nil || n.stopping.Load() {
		return
	}
	o, name := &n.warnings, last.Name
	o.mu.Lock()
	defer o.mu.Unlock()
	o.vanished = slices.DeleteFunc(o.vanished, func(v vanishing) bool { return v.host == name })
	if last.Draining || last.Gone {
		n.log.Info("a host has left", "host", name)
		return
	}
	n.log.Warn("lost a host", "host", name, "error", why)
	n.hostLost.Store(true)
	o.vanished = append(o.vanished[max(0, len(o.vanished)-maxVanished+1):], vanishing{name, time.Now()})
}

// leastSpace returns the disk space of the fullest shard that this node leads, or nil.
func (n *node) leastSpace() (least *wire.Space) {
	for _, l := range n.leaders {
		space := n.store.Space(l.shard)
		if l.term.Load() != 0 && space != nil && (least == nil || space.GrowRoom < least.GrowRoom) {
			least = space
		}
	}
	return least
}

func (n *node) reportWarnings() *wire.Omens {
	free, _ := n.store.FreeBytes()
	setAside, corrupt := n.store.SetAside()
	o := &n.warnings
	o.mu.Lock()
	defer o.mu.Unlock()
	r := &wire.Omens{
		NowUnixMs: time.Now().UnixMilli(), DiskFreeBytes: free, SetAside: setAside, Corrupt: corrupt,
		CertificateExpiresUnixMs: n.credentials.Expires().UnixMilli(),
	}
	if own := n.store.OwnSpace(); own != nil {
		r.DiskReserveBytes = uint64(own.Reserve)
	}
	if space := n.leastSpace(); space.RefusesGrowth() {
		r.DiskRefusal = space.Refusal().Detail
	}
	for _, v := range o.vanished {
		if time.Since(v.at) < missedFor {
			r.VanishedHosts = append(r.VanishedHosts, v.host)
		}
	}
	for i, cause := range gateway.Causes {
		if o.keepsRising(func(v *gateway.Stats) uint64 { return v.Refusals[i] }) {
			r.Overloads = append(r.Overloads, cause)
		}
	}
	noHost := slices.Index(gateway.Codes[:], wire.CodeNoHost)
	if o.keepsRising(func(v *gateway.Stats) uint64 { return v.Errors[noHost] }) {
		r.NoHost = fmt.Sprintf("%.*s", status.MaxQuoted, o.samples[len(o.samples)-1].NoHost)
	}
	return r
}
