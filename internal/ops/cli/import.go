package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// AsNew has the choices for a restore that makes new actors.
type AsNew struct {
	// Always has it do so even if the backups are of this cluster.
	Always bool
	// Homes gives the new home for the actors of each old one. Any others go to the node's datacenter.
	Homes map[string]string
	// SkipFailed has it restore actors with alarms or tasks even if others of their namespace could not be made.
	SkipFailed bool
	// Confirm is optional. It is asked first, and given the ID of the backups' cluster.
	Confirm func(cluster string) error
}

// Imported counts what became of the keys of some backups.
type Imported struct {
	Restored       int `json:"restored"`
	RestoredBefore int `json:"restored_before"`
	Destroyed      int `json:"destroyed"`
	Taken          int `json:"taken"`
	Failed         int `json:"failed"`
}

func (s *Session) identify(ctx context.Context) (*wire.Restored, error) {
	here := new(wire.Restored)
	return here, s.exchange(ctx, httpapi.RestorePath, &wire.Restore{Identify: true}, here)
}

// importer makes new actors from backups.
type importer struct {
	*Session
	token   uint64
	shards  int
	pace    Pace
	claims  bool   // as in wire.Restored
	again   bool   // as in wire.Restore
	newKey  string // as in backup.Offer
	homeFor func(oldHome string) string
	bar     *bar

	mu        sync.Mutex
	outcome   Imported
	unclaimed map[string]bool // the keys for which no actor could be made
}

func (s *Session) newImporter(ctx context.Context, pace Pace) (*importer, error) {
	here, err := s.identify(ctx)
	if p, ok := errors.AsType[*Problem](err); ok && p.Code == wire.CodeBadRequest {
		err = errors.New("the node has a release that cannot import")
	}
	return &importer{Session: s, token: rand.Uint64() | 1, shards: int(here.Shards), pace: pace, claims: here.Claims, unclaimed: map[string]bool{}}, err
}

// importAll makes an actor for each key of some backups that has none, from the newest state of that key.
func (s *Session) importAll(ctx context.Context, files backups, pace Pace, choices AsNew) error {
	for dc := range choices.Homes {
		if !slices.ContainsFunc(files, func(f verified) bool { return f.contents.Datacenter == dc }) {
			return fmt.Errorf("nothing was restored: --home names %q, and no file is of that datacenter", dc)
		}
	}
	m, err := s.newImporter(ctx, pace)
	if err == nil && !m.claims {
		err = errors.New("making new actors of a backup needs a later version of the cluster: once every node runs this release, run `berth upgrade finish`")
	}
	if err == nil && choices.Confirm != nil {
		err = choices.Confirm(printable(files[0].contents.Cluster))
	}
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	began := time.Now()
	m.homeFor = func(oldHome string) string { return choices.Homes[oldHome] }
	err = m.importNewest(ctx, files, choices.SkipFailed)
	o := m.outcome
	for _, f := range files {
		o.Failed += f.contents.Failed
	}
	switch {
	case err != nil:
		err = fmt.Errorf("the restore is unfinished, and it is safe to run it again with the same files: %w", err)
	case o.Failed > 0:
		err = fmt.Errorf("%d actors could not be restored, and it is safe to run the restore again with the same files", o.Failed)
	case o.Taken > 0:
		err = fmt.Errorf("%d actors were not restored, since their keys have other actors", o.Taken)
	}
	return errors.Join(err, s.report(o, `The backup is of cluster %s. In %.1f s:
%8d restored, as new actors
%8d had been restored before
%8d had been restored before, and have been destroyed since
%8d have keys that other actors have
%8d failed`, printable(files[0].contents.Cluster), time.Since(began).Seconds(), o.Restored, o.RestoredBefore, o.Destroyed, o.Taken, o.Failed))
}

// importNewest makes every actor before it gives any its state. An actor runs its alarms and tasks as soon as it has that, and
// their calls would otherwise create empty actors under keys that are yet to come, or be told that there are none.
// Those actors get their state last, so that few of their calls have to wait.
func (m *importer) importNewest(ctx context.Context, files backups, skipFailed bool) error {
	outdated, err := backup.OutdatedKeys(files.readers())
	if err != nil {
		return err
	}
	pass := func(claim bool, wanted func(verified, *wire.ActorState) bool) error {
		for i, f := range files {
			if err := m.importFile(ctx, f, claim, func(a *wire.ActorState) bool { return !outdated[i][a.Key] && wanted(f, a) }); err != nil {
				return err
			}
		}
		return nil
	}
	err = pass(true, func(_ verified, a *wire.ActorState) bool {
		a.Entries, a.PartOffsets, a.PartBytes = nil, nil, 0 // a claim carries no state
		return true
	})
	if err != nil {
		return err
	}
	incomplete := map[string]bool{}
	for key := range m.unclaimed {
		incomplete[wire.NamespaceOf(key)] = !skipFailed
	}
	if err := pass(false, func(f verified, a *wire.ActorState) bool { return !m.unclaimed[a.Key] && !backup.RunsUncalled(f, a) }); err != nil {
		return err
	}
	return pass(false, func(f verified, a *wire.ActorState) bool {
		wanted := !m.unclaimed[a.Key] && backup.RunsUncalled(f, a)
		if wanted && incomplete[wire.NamespaceOf(a.Key)] {
			m.count(a.Key, &wire.Verdict{Error: &wire.Error{Detail: mightCallTheMissing}})
			return false
		}
		return wanted
	})
}

const mightCallTheMissing = "it was not tried, since its alarms or tasks might create an empty actor in place of one that has failed: mend those, or give them up with --skip-failed"

func (m *importer) importFile(ctx context.Context, file verified, claim bool, wanted func(*wire.ActorState) bool) error {
	done := m.count
	if claim {
		done = m.countClaim
	}
	offers, ctx := m.newOffers(ctx, m.pace)
	err := backup.Reshard(file, m.shards, wanted, func(header *wire.BackupHeader, bundle *wire.Bundle) error {
		offer := backup.NewOffer(header, m.token, bundle, done)
		offer.File, offer.Home, offer.NewKey = file, m.homeFor(header.Datacenter), m.newKey
		offer.Import, offer.Again, offer.Claim = true, m.again, claim
		return offers.start(ctx, offer, bundle)
	})
	return cmp.Or(offers.group.Wait(), err)
}

// countClaim counts only a failure. Any other actor has its verdict when it is offered its state.
func (m *importer) countClaim(key string, v *wire.Verdict) {
	if v.Error != nil {
		m.count(key, v)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.unclaimed[key] = true
	}
}

func (m *importer) count(key string, v *wire.Verdict) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bar.add(1)
	switch o := &m.outcome; v.Kind {
	case wire.Verdict_RESTORED:
		o.Restored++
	case wire.Verdict_RESTORED_BEFORE:
		o.RestoredBefore++
	case wire.Verdict_DESTROYED:
		o.Destroyed++
	case wire.Verdict_TAKEN:
		o.Taken++
		m.nameFailure(key, "the key has an actor, which is left as it is")
	case wire.Verdict_WRITTEN_SINCE:
		o.Taken++
		m.nameFailure(key, "its home lost it, and it has since started afresh and written")
	default:
		o.Failed++
		m.nameFailure(key, v.Error.GetDetail())
	}
}

// Import makes one new actor, in the given home or else in the node's datacenter. The file is an export of
// any actor, or else a backup that has the same key.
func (s *Session) Import(ctx context.Context, a Actor, path, home string) error {
	key := wire.JoinKey(a.Namespace, a.Name, a.Key)
	if !wire.ValidName(a.Namespace) || !wire.ValidName(a.Name) || !wire.ValidKey(a.Key) {
		return fmt.Errorf("nothing was imported: no actor can be named %.200q", key)
	}
	file, contents, err := s.openVerified(path)
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	defer file.Close()
	m, err := s.newImporter(ctx, Pace{Megabytes: 1, Actors: 1}) // the first bundle never waits
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	m.again, m.homeFor = true, func(string) string { return home }
	err = m.importFile(ctx, verified{File: file}, false, func(state *wire.ActorState) bool {
		if contents.Export && state.Key != key {
			state.Key, m.newKey = key, key
		}
		return state.Key == key
	})
	switch o := m.outcome; {
	case err != nil:
		return fmt.Errorf("the import is unfinished, and it is safe to run it again: %w", err)
	case o == Imported{}:
		return fmt.Errorf("nothing was imported: the backup has no actor %v; to give one another key, pipe `berth actor export --from` into this", a)
	case o.Failed > 0:
		return errors.New("the actor could not be imported, and it is safe to run this again")
	case o.Taken > 0:
		return errors.New("nothing was imported: destroy the key's actor first, or name another key")
	case o.RestoredBefore > 0:
		return s.report(o, "%v had been made from this state before, and is left as it is now.", a)
	}
	return s.report(m.outcome, "Imported %v, with its state as of %s.", a, contents.Taken.Format(time.RFC3339))
}
