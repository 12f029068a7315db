package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const tenantsKey = "acme/seat/k"

// tenantStage has a second namespace, whose hosts are everywhere and ask for failover.
type tenantStage struct {
	*failoverStage
	listVersion uint64
}

func newTenantStage(t *testing.T, list ...wire.DC) *tenantStage {
	s := &tenantStage{failoverStage: newFailoverStage(t)}
	s.listTenant(list...)
	s.addTenant(dcA, dcB, dcC, dcD, dcE)
	s.run(3 * time.Second)
	return s
}

func (s *tenantStage) listTenant(list ...wire.DC) {
	s.listVersion++
	s.define(&wire.Namespace{Name: "acme", Standby: wire.StandbyOn, StandbyVersion: 1, Datacenters: uint32(quorum.Of(list...)), DatacentersVersion: s.listVersion})
}

// writeForTenant creates its actor in A, and has that answer a write.
func (s *tenantStage) writeForTenant() {
	s.Helper()
	h := &host{addr: wire.HostAddr(100 + uint64(dcA)), dc: dcA}
	s.hosts[h.addr] = h
	s.run(time.Second)
	s.create(tenantsKey, []*wire.Entry{entry("u", "theirs")})
	var confirmed bool
	s.leaders[dcA].home.Replicated.Standby.Await(s.leaders[dcA].dir.Binding(tenantsKey), func(copied bool) { confirmed = copied })
	if s.run(2 * time.Second); !confirmed {
		s.Fatal("its write is not copied")
	}
}

// wantTenantsWrite requires that the tenant's actor has its write, once all is healed.
func (s *tenantStage) wantTenantsWrite() {
	s.Helper()
	clear(s.cut)
	s.drops = nil
	s.run(10 * time.Second)
	s.tryCall(dcC, tenantsKey)
	if s.run(2 * time.Second); string(entryOf(s.stored(tenantsKey), "u")) != "theirs" {
		s.Errorf("wrong state: the other namespace's actor has %v", s.stored(tenantsKey))
	}
}

func (s *tenantStage) wantFailover() {
	s.Helper()
	s.cut[dcA] = true
	if s.run(5 * time.Second); s.latest().Home == dcA {
		s.Fatalf("no failover: %v", s.leaders[dcC].dir.Failover.Report())
	}
	s.wantRunning("one")
}

func TestNoNamespaceKeepsAnotherFromFailingOver(t *testing.T) {
	for name, trouble := range map[string]func(*tenantStage){
		"its standby is down":      func(s *tenantStage) { s.cut[dcE] = true },
		"its only standby is lost": func(s *tenantStage) { s.destroyDatacenter(dcE, prologue) },
		"its former standby is down": func(s *tenantStage) {
			s.listTenant()
			s.run(5 * time.Second)
			s.cut[dcE] = true
		},
	} {
		for _, use := range []string{"idle", "idle before the upgrade has finished", "with an actor"} {
			t.Run(name+", "+use, func(t *testing.T) {
				s := newTenantStage(t, dcA, dcE)
				if use == "with an actor" {
					s.writeForTenant()
				} else if use != "idle" {
					s.clusterVersion = wire.Version2
				}
				trouble(s)
				s.run(8 * time.Second)
				s.wantFailover()
				if b := s.leaders[dcC].dir.Binding(tenantsKey); b.GetHome() != dcA && s.listVersion == 1 {
					t.Errorf("an actor whose copy is out of reach has left its home: %v", b)
				}
			})
		}
	}
}

func TestAListThatLeavesOutAHomeDoesNotKeepItFromFailingOver(t *testing.T) {
	s := newTenantStage(t, dcD, dcE)
	s.ask(dcD, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: tenantsKey, Create: true, Home: dcD})
	s.cut[dcD] = true
	s.run(8 * time.Second)
	s.wantFailover()
}

// The tenant can never catch up, since its only standby is down.
func TestAFormerStandbyIsNotWaitedForThoughAnotherNamespaceIsBehind(t *testing.T) {
	s := newTenantStage(t, dcA, dcE)
	s.writeForTenant()
	s.leaders[dcA].dir.Failover.Name(s.latest(), dcE, func(bool) {})
	s.cut[dcE] = true
	s.run(8 * time.Second)
	s.wantFailover()
	s.wantTenantsWrite()
}

// The new list's standby has nothing, and must not pass for proof that the actor has saved nothing.
func TestAFormerListsStandbyIsWaitedForUntilTheNewOneHasEverything(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		t.Run(fmt.Sprint("the home is emptied: ", emptied), func(t *testing.T) {
			s := newTenantStage(t, dcA, dcE)
			s.writeForTenant()
			s.drops = func(f wire.Frame) bool {
				deltas, _ := f.Body.(*wire.Deltas)
				fetched, _ := f.Body.(*wire.FetchedCopy)
				return deltas.GetDatacenters() != 0 || fetched.GetKey() == tenantsKey
			}
			s.listTenant(dcA, dcC, dcD, dcE)
			if emptied {
				s.lead(t, dcA, true)
				s.run(2 * prologue)
			}
			s.leaders[dcA].dir.Failover.Name(s.latest(), dcD, func(bool) {}) // so that there is a name to take back
			s.run(8 * time.Second)
			s.cut[dcA], s.cut[dcE] = true, true
			s.run(8 * time.Second)
			s.tryCall(dcC, tenantsKey)
			s.run(2 * time.Second)
			s.wantTenantsWrite()
		})
	}
}

// The standby has lost the only copy. The home's node either knows that it has yet to send another, or does not know the namespace.
func TestANamespaceThatIsBehindStaysInDoubt(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		t.Run(fmt.Sprint("unknown: ", unknown), func(t *testing.T) {
			s := newTenantStage(t, dcA, dcD, dcE)
			s.writeForTenant()
			s.drops = func(f wire.Frame) bool { deltas, _ := f.Body.(*wire.Deltas); return deltas.GetDatacenters() != 0 }
			known := s.standby[dcA]
			if unknown {
				s.standby[dcA] = known.Without([]string{"acme"})
			}
			s.lead(t, dcD, true)
			s.run(3 * prologue)
			s.wantFailover()
			if left := (&wire.Adoption{Home: dcA, FailoverLease: 1}); s.leaders[dcD].dir.Failover.Doubts(tenantsKey, left) == 0 {
				t.Error("the emptied standby vouches for the copy that it has lost")
			}
			s.tryCall(dcE, tenantsKey)
			s.run(2 * time.Second)
			s.standby[dcA] = known
			s.wantTenantsWrite()
			if left := (&wire.Adoption{Home: dcA, FailoverLease: 1}); s.leaders[dcD].dir.Failover.Doubts(tenantsKey, left) == 0 {
				t.Error("the home's later word counts for an actor that had left it")
			}
		})
	}
}

func TestManyNamespacesThatCannotBeCopiedKeepNoOtherFromFailingOver(t *testing.T) {
	s := &tenantStage{failoverStage: newFailoverStage(t)}
	namespaces, methods := []*wire.Namespace{{Name: "default", Standby: wire.StandbyOn, StandbyVersion: s.standbyVersion}}, []string{}
	for i := range 200 {
		name := fmt.Sprint("tenant", i)
		namespaces = append(namespaces, &wire.Namespace{Name: name, Standby: wire.StandbyOn, StandbyVersion: 1, Datacenters: 1<<dcA | 1<<dcE, DatacentersVersion: 1})
		methods = append(methods, name+"/seat/add")
	}
	for dc, settings := 0, wire.NewStandbySettings(namespaces...); dc < len(s.standby); dc++ {
		s.standby[dc] = settings
	}
	s.say(&host{addr: wire.HostAddr(100), dc: dcA}, &wire.Heartbeat{Methods: methods})
	s.run(time.Second)
	for _, n := range namespaces[1:] {
		s.beginCreates(n.Name+"/seat/", 1)
	}
	s.run(5 * time.Second)
	s.destroyDatacenter(dcE, prologue)
	s.run(8 * time.Second)
	s.electOn(dcC, s.disk(dcC))
	s.run(prologue)
	s.wantFailover()
}
