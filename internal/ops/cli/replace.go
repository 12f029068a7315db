package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// A restore to a time overwrites only the very state that it has archived, so an undo lacks no write. It first tries all actors
// as they run. Those that have written meanwhile are then taken a batch at a time: claimed, archived again, and overwritten.

const (
	// These bound a batch, and so how long its callers are held. A shard restores 512 actors at once, and fewer of one namespace.
	maxClaimed, maxClaimedInShard, maxClaimedBytes = 2048, 128, 16 << 20
	// claimEvery is well within the time after which a home lets a claim lapse.
	claimEvery = 2 * time.Second
	// maxVainRounds is how often in a row none of the busy actors may be overwritten, as when each moves or meets an election.
	maxVainRounds = 4
)

// prepareUndo archives how the keys stand that are to be overwritten or made again.
func (r *rewinder) prepareUndo(ctx context.Context) (*archive.Preserved, error) {
	if r.foreign() {
		return new(archive.Preserved), nil
	}
	began, all := archive.Time(wire.Millis(time.Now())), slices.Concat(r.overwrite, r.recreate)
	bar := r.newBar("Archiving", len(all))
	preserved, err := r.preserve(ctx, all, bar)
	if bar.end(); err == nil {
		r.outcome.Undo = began
		fmt.Fprintf(r.Notes, "What this replaces is archived first. To undo it, restore with --undo %s\n", began.Format(archive.TimeFormat))
	}
	return preserved, err
}

// preserve archives some keys, each where its home is archived. It fails the living actors that it cannot read.
func (r *rewinder) preserve(ctx context.Context, targets []*target, bar *bar) (*archive.Preserved, error) {
	byHome, all := map[string][]*target{}, &archive.Preserved{States: map[string]*wire.Change{}, Unread: map[string]string{}}
	for _, t := range targets {
		home := t.now.GetHome()
		if !t.lives() {
			home = cmp.Or(r.homeFor(t.state.Home), r.here.Datacenter)
		}
		byHome[home] = append(byHome[home], t)
	}
	for home, targets := range byHome {
		to := archive.Archive{Place: cmp.Or(r.moment.PlaceOf(home), targets[0].state.Place()), Key: r.archives[0].Key}
		archiver := &archive.Archiver{Archive: to, Ask: r.asking(), Now: time.Now}
		var some *archive.Preserved
		err := untilFirst(ctx, func() (err error) {
			some, err = archiver.Preserve(ctx, home, keysOf(targets))
			return err
		})
		if err != nil && !retryable(err) {
			return nil, err
		}
		for _, t := range targets {
			if key := t.state.Key; err != nil {
				all.Unread[key] = err.Error()
			} else if reason, unread := some.Unread[key]; unread {
				all.Unread[key] = reason
			} else if state := some.States[key]; state != nil {
				all.States[key] = state
			}
			if reason, unread := all.Unread[t.state.Key]; unread && t.lives() {
				r.fail(t.state.Key, "its present state could not be archived first: "+reason)
			}
		}
		bar.add(len(targets))
	}
	return all, nil
}

func keysOf(targets []*target) (keys []string) {
	for _, t := range targets {
		keys = append(keys, t.state.Key)
	}
	return keys
}

// replacer overwrites a rewinder's actors.
type replacer struct {
	*rewinder
	token uint64
	bar   *bar
}

// replace is given the states of all that are to be overwritten, and what has been archived of those.
func (r *rewinder) replace(ctx context.Context, files backups, preserved *archive.Preserved) error {
	p := &replacer{rewinder: r, token: rand.Uint64() | 1, bar: r.newBar("Putting back", len(r.overwrite))}
	defer p.bar.end()
	busy, err := p.offer(ctx, r.overwrite, files, preserved)
	for vain := 0; err == nil && len(busy) > 0 && vain < maxVainRounds; vain++ {
		var left []*target
		for batch := range p.batches(busy) {
			changed, err := p.offerStopped(ctx, batch)
			if err != nil {
				return err
			}
			left = append(left, changed...)
		}
		if len(left) < len(busy) {
			vain = -1
		}
		busy = left
	}
	for _, t := range busy {
		r.fail(t.state.Key, "it keeps changing, though it was stopped to be archived")
	}
	return err
}

// offer overwrites each actor that still has its preserved state, and returns those that have written or moved since.
func (p *replacer) offer(ctx context.Context, targets []*target, files backups, preserved *archive.Preserved) (changed []*target, err error) {
	m := &restorer{Session: p.Session, token: p.token, overwrite: map[string]bool{}, replaces: preserved.States, failed: map[string]bool{}, bar: p.bar}
	m.outcome.Elsewhere = map[string]int{}
	for key := range preserved.States {
		m.overwrite[key] = false
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = m.run(ctx, files[i], p.Pace)
	}
	p.outcome.Restored, p.outcome.Failed = p.outcome.Restored+m.outcome.Restored, p.outcome.Failed+len(m.failed)
	if err != nil {
		return nil, err
	}
	for _, key := range m.changed {
		delete(m.overwrite, key)
	}
	for _, t := range targets {
		_, unread := preserved.Unread[t.state.Key]
		switch done, settled := m.overwrite[t.state.Key]; {
		case done || unread || m.failed[t.state.Key]:
		case settled:
			p.fail(t.state.Key, "it has been destroyed or restored meanwhile")
		default:
			changed = append(changed, t)
		}
	}
	return changed, nil
}

func (p *replacer) shardOf(t *target) uint32 {
	return uint32(wire.ShardOf(t.state.Key, int(p.here.Shards)))
}

// batches divides busy actors. Those of a batch have one home, so that none is held while another home's are archived.
func (p *replacer) batches(busy []*target) iter.Seq[[]*target] {
	// The order of keys has nothing to do with their shards.
	slices.SortFunc(busy, func(a, b *target) int {
		return cmp.Or(cmp.Compare(a.now.Home, b.now.Home), cmp.Compare(a.state.Key, b.state.Key))
	})
	return func(yield func([]*target) bool) {
		start, bytes, inShard := 0, uint64(0), map[uint32]int{}
		for i, t := range busy {
			full := float64(i-start) >= min(maxClaimed, p.Pace.Actors) || inShard[p.shardOf(t)] == maxClaimedInShard || bytes+t.state.Bytes > maxClaimedBytes
			if i > start && (full || t.now.Home != busy[start].now.Home) {
				if !yield(busy[start:i]) {
					return
				}
				start, bytes, inShard = i, 0, map[uint32]int{}
			}
			bytes += t.state.Bytes
			inShard[p.shardOf(t)]++
		}
		yield(busy[start:])
	}
}

// offerStopped is offer for actors that are kept from writing while they are archived.
func (p *replacer) offerStopped(ctx context.Context, batch []*target) ([]*target, error) {
	states := newUnarchived(p.moment.Reader, false)
	defer states.close()
	files, err := p.read(ctx, states, batch, (*target).idNow, nil)
	if err != nil {
		return nil, err
	}
	verdicts, err := p.claim(ctx, batch)
	if err != nil {
		return nil, err
	}
	var claimed []*target
	for _, t := range batch {
		if v := verdicts[t.state.Key]; v.Kind == wire.Verdict_CLAIMED {
			t.now.Home, claimed = cmp.Or(v.Home, p.here.Datacenter), append(claimed, t)
		} else {
			p.fail(t.state.Key, cmp.Or(v.Error.GetDetail(), "it has been destroyed or restored meanwhile"))
		}
	}
	renewal, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep(renewal, claimEvery) == nil {
			_, _ = p.claim(renewal, claimed) // one whose claim lapses, and that writes, has another turn
		}
	})
	preserved, err := p.preserve(ctx, claimed, nil)
	stop()
	if renewing.Wait(); err != nil {
		return nil, err
	}
	return p.offer(ctx, claimed, files, preserved)
}

// claim stops some actors, and returns the verdict on each.
func (p *replacer) claim(ctx context.Context, targets []*target) (map[string]*wire.Verdict, error) {
	byShard := map[uint32][]*wire.ActorState{}
	for _, t := range targets {
		byShard[p.shardOf(t)] = append(byShard[p.shardOf(t)], &wire.ActorState{Key: t.state.Key, Id: t.now.Id})
	}
	var mu sync.Mutex
	verdicts := map[string]*wire.Verdict{}
	done := func(key string, v *wire.Verdict) {
		mu.Lock()
		defer mu.Unlock()
		verdicts[key] = v
	}
	offers, ctx := p.newOffers(ctx, p.Pace)
	for shard, actors := range byShard {
		offer := backup.NewOffer(&wire.BackupHeader{Cluster: p.here.Cluster}, p.token, &wire.Bundle{Shard: shard, Actors: actors}, done)
		offer.Overwrite, offer.Claim = true, true
		offers.group.Go(func() error { return offers.offer(ctx, offer) })
	}
	return verdicts, offers.group.Wait()
}
