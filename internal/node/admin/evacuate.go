package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// Evacuate returns once every shard has decided that a datacenter is closed, or with cancel, that it is open.
// A closed one then empties itself, and the status says how far it has come. Repeating it does no harm.
func (a *Admin) Evacuate(ctx context.Context, name string, cancel bool) *wire.Error {
	c := a.cluster()
	dc, known := c.DC(name)
	if !known || c.Retired(dc) {
		return wire.Errorf(wire.CodeBadRequest, "this cluster has no datacenter %.64q", name)
	}
	want := &wire.Evacuate{Open: 1 << dc}
	if !cancel {
		if err := cmp.Or(a.NeedVersion(wire.Version2, "an evacuation"), a.needOtherHomes(dc)); err != nil {
			return err
		}
		want = &wire.Evacuate{Close: 1 << dc}
	}
	ctx, stop := context.WithTimeout(ctx, timeout-pollTimeout)
	defer stop()
	decided := func(c *wire.Closure) bool { return c.GetClosed()&(want.Close|want.Open) == want.Close }
	errs := make([]*wire.Error, c.Shards)
	var asking sync.WaitGroup
	for shard := range errs {
		asking.Go(func() { errs[shard] = a.decideClosure(ctx, wire.Shard(shard), want, decided) })
	}
	asking.Wait()
	err := cmp.Or(errs...)
	if err != nil {
		err.Maybe = true // other shards may have decided
	}
	return err
}

func (a *Admin) decideClosure(ctx context.Context, shard wire.Shard, want *wire.Evacuate, decided func(*wire.Closure) bool) *wire.Error {
	for version := uint64(0); ; {
		now, err := askLeader[*wire.Evacuating](ctx, a, a.cfg.Self.DC(), shard, func(seq uint64) wire.Message {
			return &wire.Evacuate{Seq: seq, Close: want.Close, Open: want.Open, Retire: want.Retire, Version: version}
		})
		if err != nil || decided(now.Closure) {
			return err
		}
		if now.Closure.GetVersion() == version && !pause(ctx, backoff) {
			return wire.Errorf(wire.CodeUnavailable, "the voters of shard %d have yet to agree", shard)
		}
		version = now.Closure.GetVersion()
	}
}

// needOtherHomes refuses to close a datacenter if creates would then fail: those of a namespace that may be nowhere else, or of
// a kind whose hosts are all there.
func (a *Admin) needOtherHomes(closing wire.DC) *wire.Error {
	c, now, name := a.cluster(), a.Status(), a.name(closing)
	if now.Named(name).Evacuation != nil {
		return nil
	}
	if now.Named(name).State == status.Lost {
		return wire.Errorf(wire.CodeBadRequest, "%s has been declared lost, so the others take over its actors by themselves", name)
	}
	open := c.Those(func(dc wire.DC) bool {
		d := now.Named(a.name(dc))
		return dc != closing && !c.Retired(dc) && d.State != status.Lost && d.Evacuation == nil
	})
	if open == 0 {
		return wire.Errorf(wire.CodeBadRequest, "no other datacenter is left to take the actors of %s", name)
	}
	settings := a.cfg.Namespaces.StandbySettings()
	homes := func(namespace string) []string {
		return c.NamesOf(open & c.Those(settings.Of(namespace).Within.Allows))
	}
	for _, namespace := range settings.EverListed() {
		if len(homes(namespace)) == 0 {
			return wire.Errorf(wire.CodeBadRequest, "the actors of %s would have nowhere to go: first name another datacenter with `berth namespace set %[1]s --datacenters`", namespace)
		}
	}
	hosted := map[[2]string]bool{}
	for _, host := range now.Hosts {
		for _, kind := range host.Kinds {
			hosted[[2]string{host.DC, kind}] = hosted[[2]string{host.DC, kind}] || !host.Silent && !host.Draining
		}
	}
	for _, host := range now.Hosts {
		for _, kind := range host.Kinds {
			runs := func(dc string) bool { return hosted[[2]string{dc, kind}] }
			if host.DC == name && runs(name) && !slices.ContainsFunc(homes(wire.NamespaceOf(kind)), runs) {
				return wire.Errorf(wire.CodeBadRequest, "the actors of %s would have nowhere to run: first start a host for them outside %s", kind, name)
			}
		}
	}
	return nil
}
