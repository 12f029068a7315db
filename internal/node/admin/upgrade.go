package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// spreadTime is about how long nodes take to follow one whose versions have risen: its next Status, and a write of their labels.
	spreadTime = 300 * time.Millisecond
	// raiseFloorTimeout leaves time for the polls before and after it.
	raiseFloorTimeout = 3 * time.Second
)

// NeedVersion returns an error unless the cluster has reached a version. A command calls it before it turns on anything that an
// earlier release could not run beside; what names that, as in "a standby copy". Only commands ask. A node that has yet to hear
// of the version still obeys whatever a command has decided.
func (a *Admin) NeedVersion(version uint32, what string) *wire.Error {
	if active := a.cfg.Versions().Active; active < version {
		return wire.Errorf(wire.CodeNotUpgraded, "%s needs version %d of the cluster, which is at %d: once every node runs this release, run `berth upgrade finish`",
			what, version, active)
	}
	return nil
}

// FinishUpgrade raises the cluster to this release's version. It returns the nodes that have yet to say that they know.
// It is safe to repeat, from any node, and changes nothing unless every node runs the release.
//
// This node raises its floor, which spreads to the others. Only when all have saved it does the version become active, so by
// then no node of an earlier release has a link, or can get one.
func (a *Admin) FinishUpgrade(ctx context.Context) (unconfirmed []string, _ *wire.Error) {
	floor := &wire.Versions{Floor: wire.NewestVersion}
	active := &wire.Versions{Floor: wire.NewestVersion, Active: wire.NewestVersion}

	c := a.cfg.View().Cluster()
	reports, _ := a.poll(c.Nodes())
	nodes := status.NodesNotLost(c, reports)
	if err := needOneRelease(c, nodes, reports, a.cfg.Versions().Covers(active)); err != nil {
		return nil, err
	}
	if !a.cfg.Versions().Covers(active) {
		behind, err := a.spreadVersions(ctx, floor, nodes, raiseFloorTimeout)
		if err == nil && len(behind) > 0 {
			err = &wire.Error{Code: wire.CodeUnavailable, Maybe: true, Detail: "nodes can no longer go back, but the new version is not on yet, " +
				"since these have not saved that: " + strings.Join(behind, ", ") + ". See that they run this release and can write their disks"}
		}
		if err != nil {
			return nil, err
		}
	}
	unconfirmed, err := a.spreadVersions(ctx, active, nodes, pollTimeout)
	if err == nil && !pause(ctx, clock.Outlast(lead.LongestLease)) { // a host hears of the version with its next lease
		err = &wire.Error{Code: wire.CodeTimeout, Detail: "the new version is on, but some hosts may have yet to hear of it", Maybe: true}
	}
	return unconfirmed, err
}

// needOneRelease returns an error unless all the nodes run releases with the same newest version. Once that version is active,
// a silent node is no obstacle.
func needOneRelease(c *cluster.Cluster, nodes []wire.Addr, reports map[wire.Addr]*wire.Report, active bool) *wire.Error {
	var newest uint32
	for _, report := range reports {
		newest = max(newest, report.Versions.OrFirst().Newest)
	}
	var silent, older []string
	for _, node := range nodes {
		if report := reports[node]; report == nil {
			silent = append(silent, c.Node(node).Name)
		} else if report.Versions.OrFirst().Newest < newest {
			older = append(older, c.Node(node).Name)
		}
	}
	switch {
	case len(older) > 0:
		return wire.Errorf(wire.CodeNotUpgraded, "nothing was changed, since these nodes still run an earlier release: %s", strings.Join(older, ", "))
	case len(silent) > 0 && !active:
		return wire.Errorf(wire.CodeUnavailable, "nothing was changed, since these nodes do not answer: %s. "+
			"Start them with the new release, or `berth node remove` any that are gone for good", strings.Join(silent, ", "))
	}
	return nil
}

// spreadVersions raises this node's versions, and waits for some nodes to follow. It returns those that have not within the limit.
func (a *Admin) spreadVersions(ctx context.Context, to *wire.Versions, nodes []wire.Addr, limit time.Duration) (behind []string, _ *wire.Error) {
	if err := a.cfg.RaiseVersions(to); err != nil {
		return nil, &wire.Error{Code: wire.CodeUnavailable, Detail: err.Error(), Maybe: true}
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for nodes = slices.Clone(nodes); len(nodes) > 0 && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(spreadTime):
			reports, _ := a.poll(nodes)
			nodes = slices.DeleteFunc(nodes, func(node wire.Addr) bool { return reports[node].GetVersions().Covers(to) })
		}
	}
	for _, node := range nodes {
		behind = append(behind, a.cfg.View().Cluster().Node(node).Name)
	}
	return behind, nil
}
