package admin

import (
	"context"
	"slices"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// Evacuate returns once every shard has decided that a datacenter is closed, or with cancel, that it is open.
// A closed one then empties itself, and the status says how far it has come. Repeating it does no harm.
// With begun it changes nothing, is refused if another command has undone this one, and reports whether every shard is emptied.
func (a *Admin) Evacuate(ctx context.Context, name string, cancel, begun bool) (empty bool, _ *wire.Error) {
	c := a.cluster()
	dc, known := c.DC(name)
	if !known || c.Retired(dc) {
		return false, wire.Errorf(wire.CodeBadRequest, "this cluster has no datacenter %.64q", name)
	}
	tooEarly := a.NeedVersion(wire.Version2, "an evacuation")
	if tooEarly != nil && !cancel {
		return false, tooEarly
	}
	ctx, stop := context.WithTimeout(ctx, timeout-pollTimeout)
	defer stop()
	met := func(c *wire.Closure) bool { return closed(c, dc) != cancel }
	if !cancel && !begun {
		return false, a.changeClosures(ctx, closureChange{&wire.Evacuate{Close: 1 << dc, Renew: true}, met},
			func(first *wire.Closure) *wire.Error { return a.needOtherHomes(dc, first) })
	}
	switch records, err := a.readClosures(ctx); {
	case err != nil:
		return false, err
	case !cancel && !records.all(closed, dc):
		return false, wire.Errorf(wire.CodeConflict, "the evacuation of %s has been cancelled", name)
	case !cancel:
		return records.all(emptied, dc), nil
	case records.any(retired, dc):
		return false, wire.Errorf(wire.CodeBadRequest, "some shards have retired %s already: finish that with `berth dc retire %[1]s`", name)
	case begun && records.any(closed, dc):
		return false, wire.Errorf(wire.CodeConflict, "another command has begun to evacuate %s again", name)
	case begun:
		return false, nil
	}
	return false, a.changeClosures(ctx, closureChange{&wire.Evacuate{Open: 1 << dc, Renew: tooEarly == nil}, met},
		func(*wire.Closure) *wire.Error { return nil })
}

// needNamespaces keeps a node that has just started from taking it that there are none.
func (a *Admin) needNamespaces() *wire.Error {
	if !a.cfg.Namespaces.Complete() {
		return wire.Errorf(wire.CodeUnavailable, "the node has yet to hear which namespaces there are")
	}
	return nil
}

// needOtherHomes refuses to close a datacenter, beside those that a record closes, if creates would then fail: those of a namespace
// that may be nowhere else, or of a kind whose hosts are all there.
func (a *Admin) needOtherHomes(closing wire.DC, record *wire.Closure) *wire.Error {
	if closed(record, closing) {
		return nil
	}
	if err := a.needNamespaces(); err != nil {
		return err
	}
	c, now, name := a.cluster(), a.Status(), a.name(closing)
	if now.Named(name).State == status.Lost {
		return wire.Errorf(wire.CodeBadRequest, "%s has been declared lost, so the others take over its actors by themselves", name)
	}
	open := c.Those(func(dc wire.DC) bool {
		return dc != closing && !c.Retired(dc) && now.Named(a.name(dc)).State != status.Lost && !closed(record, dc)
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
