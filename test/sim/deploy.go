package sim

import (
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// deploySeeds is the bit of a seed whose hosts have versions. Other seeds keep their course.
	deploySeeds = 1 << 41
	// Until the turmoil ends a host starts at any version up to this one, as under a careless operator.
	lastHostVersion = 3
)

// deploys is the simulator's part in a run with deploySeeds. Package check judges the versions that actors ran on.
type deploys struct{ on, finished bool }

func (w *world) planDeploys() {
	w.deploys.on = true
	if !w.plan.hostsWitness {
		w.plan.faults = append(w.plan.faults, named("drain", "drain")...)
		w.plan.hosts = 2 + w.IntN(2)
	}
}

func (w *world) drawHostVersion(dc *datacenter) uint64 {
	switch {
	case w.uneven.unfit == dc:
		return 0
	case w.uneven.used && !w.deploys.on:
		return lastHostVersion
	case !w.deploys.on:
		return 0
	case w.deploys.finished || w.plan.hostsWitness:
		return lastHostVersion
	}
	return uint64(w.IntN(lastHostVersion + 1))
}

// hostVersion returns that of the host that a reply names. An outcome query names none, and its generation is the actor's last.
func (w *world) hostVersion(name string) uint32 {
	if name == "" {
		return lastHostVersion
	}
	return uint32(w.hosts[wire.HostAddr(uint64(hostNumber(name)))].config.Version)
}

// finishDeploy brings every host to the last version. Until then an actor may have had none that could run it.
func (w *world) finishDeploy() {
	if !w.deploys.on {
		return
	}
	w.deploys.finished = true
	for _, dc := range w.datacenters {
		for _, h := range dc.hosts {
			if h.config.Version < lastHostVersion && h.state != dead {
				h.kill()
				h.restart()
			}
		}
	}
	w.history.AddFault(check.Fault{Kind: check.Restart, End: w.now + clock.Outlast(lead.LongestLease), In: w.everyone(), AllHosts: true})
}
