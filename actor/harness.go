package actor

import (
	"context"
	"log/slog"

	"berth.dev/berth/internal/sdkcore/harness"
	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

func init() { harness.NewHost = newHarnessed }

// harnessed drives a shard for package actortest.
type harnessed struct {
	shard
	world harness.World
}

func newHarnessed(world harness.World, kinds any) (harness.Host, error) {
	s := &server{values: context.Background(), log: slog.Default(), now: world.Now, checksState: true}
	if err := s.compile(kinds.([]Kind)); err != nil {
		return harness.Host{}, err
	}
	s.cfg.Name, s.cfg.Wall = world.Name, world.Wall
	s.logOverruns()
	h := &harnessed{shard{server: s, datacenter: world.Datacenter}, world}
	h.core = host.NewShard(&s.cfg, 0, h)
	return harness.Host{Kinds: s.cfg.Kinds, Do: h.do}, nil
}

func (h *harnessed) Send(f wire.Frame) {
	if reply, ok := f.Body.(*wire.Reply); ok {
		f.Body = reply.CloneVT() // the shard uses it again
	}
	h.world.Send(f)
}

func (h *harnessed) Heartbeat() {}

func (h *harnessed) Run(call *host.Call) {
	h.world.Go((&Context{shard: &h.shard, call: call, startBy: h.core.StartBy(call)}).handle)
}
