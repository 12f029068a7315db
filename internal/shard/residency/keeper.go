// Package residency brings one shard in line with each namespace's list of datacenters. It is pure.
//
// Creates, moves, adoptions and senders obey a list from the moment that their node knows it. What is left for this package is
// the past: it saves the list, so that no later leader acts on an earlier one, and then searches until it finds nothing outside.
// Meanwhile it moves its own actors in, and has its spare copies released. With or without a list, it has the pages of abandoned
// moves erased (stalled.go), and moves the actors that fail over away from a home whose hosts have died (rescue.go).
//
// It guarantees that once every shard in every datacenter has reported a list as met, twice in a row, no state is outside it,
// and none will be. A claim that was made before its proposer knew the list keeps that proposer from reporting, first as a
// version in flight, and then as a binding.
//
// # Who else obeys a list
//
// A record may list the datacenters that may hold the namespace's state. Proposers of creates, moves and adoptions obey
// it (shard/directory/residency.go), and a datacenter outside refuses pages and copies. A home has one sender for each
// list (shard/standby/senders.go), and frames with state carry their list, which relays obey
// (cluster/mesh/view.go: Next). Each shard saves the list, moves its own actors in, and reports when it has found
// nothing outside (keeper.go).
package residency

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// Each step reads one page for one namespace.
	pageRecords = 256
	// A search that has to wait for a commit, a rest or a move looks again after this long.
	pollEvery = 10 * time.Millisecond
	// maxMoving leaves most of a shard's room for changes to callers.
	maxMoving = 128
	// moveTimeout frees the place of a move that has ended without a word.
	moveTimeout = 30 * time.Second
	// maxObstacles bounds the texts in a report.
	maxObstacles = 16
)

// Keeper lives for one leader's term.
type Keeper struct {
	// Change and Needs are the home's.
	Change func(home.Change)
	Needs  func(*wire.Binding) directory.Needs
	// Shed has the holder give up what it can of a copy.
	Shed func(key string)

	t   *lead.Term
	dir *directory.Directory

	settings *wire.StandbySettings // whose lists have been saved
	durable  *wire.StandbySettings // the same, once that has committed
	searches []*search             // one for each namespace whose list is not met, in turn
	moving   map[string]time.Duration
	probes   probes
	stalled  stalledArrivals
	inUse    kindsInUse
	job      lead.Job

	stranded []*wire.Binding // see Rescue
	rescuing timer.Timer
}

// Open takes up the searches that earlier leaders have not finished.
func Open(t *lead.Term, dir *directory.Directory) *Keeper {
	k := &Keeper{t: t, dir: dir, moving: map[string]time.Duration{}, probes: probes{}, stalled: stalledArrivals{seenAt: t.Now}, inUse: kindsInUse{}}
	k.job.Step, k.rescuing.Fire = k.takeStep, k.moveStranded
	for _, namespace := range t.Residencies() {
		if r := t.Residency(namespace); !r.Met {
			k.searches = append(k.searches, &search{k: k, namespace: namespace, within: wire.Within(r.Datacenters)})
		}
	}
	t.Every(lead.ConfirmEvery, k.watch)
	return k
}

func (k *Keeper) watch() {
	if !k.dir.Serving() {
		return
	}
	for _, key := range k.stalled.look(k.t) {
		k.endArrival(k.dir.Binding(key))
	}
	if settings := k.t.StandbySettings(); settings != k.settings {
		k.settings = settings
		k.saveLists()
	}
	for key, since := range k.moving {
		if k.t.Now-since > moveTimeout {
			delete(k.moving, key)
		}
	}
	if len(k.searches) > 0 {
		k.t.Background(&k.job, 0)
	}
}

func (k *Keeper) saveLists() {
	settings := k.settings
	for _, namespace := range settings.EverListed() {
		if s := settings.Of(namespace); s.WithinVersion > k.t.Residency(namespace).GetVersion() {
			k.searches = slices.DeleteFunc(k.searches, func(s *search) bool { return s.namespace == namespace })
			k.save(namespace, &wire.Residency{Version: s.WithinVersion, Datacenters: uint32(s.Within), Met: s.Within == 0})
		}
	}
	if k.durable = nil; settings.ListsSum() != 0 {
		k.t.Then(func() { k.durable = settings })
	}
}

// save begins a search if the list is not met.
func (k *Keeper) save(namespace string, r *wire.Residency) {
	k.t.SaveResidency(namespace, r)
	if !r.Met {
		k.searches = append(k.searches, &search{k: k, namespace: namespace, within: wire.Within(r.Datacenters)})
	}
}

func (k *Keeper) setMet(namespace string, met bool) {
	r := k.t.Residency(namespace).CloneVT()
	r.Met = met
	k.save(namespace, r)
}

func (k *Keeper) takeStep() {
	i := slices.IndexFunc(k.searches, (*search).due)
	if i < 0 || !k.dir.Serving() {
		return
	}
	s := k.searches[i]
	k.searches = append(slices.Delete(k.searches, i, i+1), s)
	if s.advance() {
		k.t.Note("found nothing outside a namespace's datacenters")
		k.searches = slices.DeleteFunc(k.searches, func(other *search) bool { return other == s })
		k.setMet(s.namespace, true)
	}
	wait := pollEvery
	if s.due() && s.phase != movingActors {
		wait = 0
	}
	k.t.Background(&k.job, wait)
}

// OnBinding belongs in the batch that saves a key's next binding. One that is outside may be news to a shard that has
// finished its search, since another may have proposed it before it knew the list.
func (k *Keeper) OnBinding(old, next *wire.Binding) {
	namespace := wire.NamespaceOf(next.Key)
	delete(k.moving, next.Key)
	r := k.t.Residency(namespace)
	if r == nil {
		return
	}
	within := wire.Within(r.Datacenters)
	outside := next.Live() && !within.Allows(next.Home)
	if outside && r.Met {
		k.setMet(namespace, false)
	}
	for _, s := range k.searches {
		if s.namespace != namespace {
			continue
		}
		// The pass may be beyond this key. And an actor that leaves this home leaves a copy, or its remains.
		left := k.dir.Owns(old) && !within.Allows(old.Home)
		s.unsure = s.unsure || outside || left
		if left && !outside && s.last.actors > 0 {
			s.last.actors--
		}
	}
}

// Moving reports whether a move that Move began has yet to end.
func (k *Keeper) Moving(key string) bool {
	_, begun := k.moving[key]
	return begun
}

// Move begins to move one of this home's actors to the nearest other datacenter that can take it, and tells failed what keeps it
// from that. It reports false if it cannot tell yet, and must be called again. An evacuation uses it too.
func (k *Keeper) Move(b *wire.Binding, failed func(*wire.Error)) bool {
	return k.moveExcept(b, quorum.Of(k.t.DC()), failed)
}

// MoveTo is Move for one datacenter. If that cannot take the actor, nothing happens.
func (k *Keeper) MoveTo(b *wire.Binding, target wire.DC) bool {
	return k.moveExcept(b, ^quorum.Of(target), func(*wire.Error) {})
}

func (k *Keeper) moveExcept(b *wire.Binding, refused quorum.Set, failed func(*wire.Error)) bool {
	if k.Moving(b.Key) || k.dir.InFlight(b.Key) || k.dir.Binding(b.Key).Version != b.Version {
		return true
	}
	if k.dir.Failover.Ended(b) { // it needs this home's present lease before it can move
		k.dir.Resolve(&directory.Query{Key: b.Key, Need: directory.Routable, ID: b.Id, Expires: k.t.Now, Done: func(r directory.Result) {
			if r.Err != nil {
				failed(r.Err)
			}
		}})
		return true
	}
	target, err := k.dir.NearestHome(k.inUse.amend(k.t.Now, k.Needs(b)), refused)
	if err != nil {
		if kind := wire.KindOf(b.Key); k.dir.HasHost(kind) {
			k.inUse[kind] = k.t.Now
		}
		if refused.Len() == 1 { // or else it has been told why
			failed(err)
		}
		return true
	}
	if open, pending := k.probes.check(k.t, path{target, k.t.StandbyOf(wire.NamespaceOf(b.Key)).Within}); pending {
		return false
	} else if !open {
		failed(wire.NoPathWithin(k.t.Cluster.Datacenters[target].Name))
		return k.moveExcept(b, refused.With(target), failed)
	}
	k.t.Note("began to move an actor into its namespace's datacenters")
	k.moving[b.Key] = k.t.Now
	ended := func() {
		if !k.dir.InFlight(b.Key) {
			delete(k.moving, b.Key)
		}
	}
	k.Change(home.Change{
		Op: wire.Op_MOVE, Binding: b, Target: target, Token: k.token(target), Fresh: true, Expires: k.t.Now + moveTimeout,
		Retry: ended, Done: func(uint64) { ended() },
		Failed: func(err *wire.Error) {
			ended()
			failed(err)
			ownTrouble := err.Code == wire.CodeNoHost || err.Code == wire.CodeDiskFull
			if mustLeave := k.dir.NeedAllowed(k.t.DC(), b.Key) != nil; ownTrouble && mustLeave {
				k.moveExcept(b, refused.With(target), failed)
			}
		},
	})
	return true
}

// endArrival has an actor's home decide its next version, by a move to where it is. Until then the pages of a move that was
// given up look just like those of one that has been proposed, and cannot be erased.
func (k *Keeper) endArrival(b *wire.Binding) {
	if !b.Live() || k.dir.Owns(b) {
		return
	}
	k.t.Send(wire.LeaderAddr(b.Home), &wire.Ask{
		Op: wire.Op_MOVE, Key: b.Key, Id: b.Id, Home: b.Home, Version: b.Version, Learned: b, Token: k.token(b.Home), KeepToken: true,
	})
}

func (k *Keeper) token(target wire.DC) uint64 {
	return wire.ChangeToken(wire.Op_MOVE, target, lead.Number(k.t.Random()))
}

// Report returns nil if no namespace has a list, or if the shard cannot tell yet that it obeys them all.
func (k *Keeper) Report() *wire.ResidencyReport {
	if k.durable == nil || !k.dir.Serving() {
		return nil
	}
	r := &wire.ResidencyReport{Sum: k.durable.ListsSum()}
	for i, s := range k.searches {
		r.Unmet = append(r.Unmet, &wire.Outside{Namespace: s.namespace, Actors: s.last.actors, Copies: s.last.copies})
		if i < maxObstacles {
			r.Unmet[i].Obstacle = s.obstacle
		}
	}
	return r
}
