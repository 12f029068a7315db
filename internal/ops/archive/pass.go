package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/wire"
)

const (
	// shardsAtOnce hides round trips. A node reads for one shard at a time.
	shardsAtOnce = 12
	// clockSlack is how far apart two machines' clocks may be, where only work is at stake.
	clockSlack = uint64(time.Minute / time.Millisecond)
	// maxFailures is how many a Summary names.
	maxFailures = 100
)

// pass makes one commit of new records.
type pass struct {
	*Archiver
	series    *series
	barred    map[string]bool
	packer    *packer
	began     uint64
	lastBegan uint64 // of the pass before, or 0

	mu      sync.Mutex
	runs    map[string]*runWriter // by namespace
	summary Summary
}

func (a *Archiver) newPass(s *series, here *wire.BackedUp) *pass {
	began := wire.Millis(a.Now())
	return &pass{
		Archiver: a, series: s, barred: barred(here.Terms, s.datacenter()), began: began, runs: map[string]*runWriter{},
		packer:  newPacker(s.head.Seq+1, max(began, s.head.Time, s.head.Horizon)),
		summary: Summary{Datacenter: s.datacenter(), Began: Time(began)},
	}
}

// now is the time of a record. It is after all that has been read, and after every earlier record even if the clock has gone back.
func (p *pass) now() uint64 { return max(wire.Millis(p.Now()), p.packer.born) + 1 }

// debt rises as the next pass falls due. A restore's is overdue from the start, since an operator waits for it.
func (p *pass) debt() *float32 {
	if p.series.isUndo() {
		return new(float32(1))
	}
	return new(float32(budget.DebtAfter(p.Now().Sub(Time(p.began)), cmp.Or(p.Every, time.Minute))))
}

func (p *pass) run(namespace string) *runWriter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.runs[namespace] == nil {
		p.runs[namespace] = &runWriter{shelf: p.series.shelf(namespace), packer: p.packer}
	}
	return p.runs[namespace]
}

func (p *pass) count(r *wire.ArchiveRecord) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch s := &p.summary; r.Kind {
	case wire.ArchiveRecord_DESTROYED:
		s.Destroyed++
	case wire.ArchiveRecord_UNREAD:
		if s.Failed++; s.Failed <= maxFailures {
			s.Failures = append(s.Failures, &wire.Omission{Key: r.Key, Reason: r.Reason})
		}
	default:
		s.Actors++
	}
}

// inShards calls do for each, a few at once.
func inShards(ctx context.Context, shards uint32, do func(ctx context.Context, shard uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard := range shards {
		group.Go(func() error { return do(ctx, shard) })
	}
	return group.Wait()
}

// whole stores all that has changed in the datacenter.
func (p *pass) whole() error {
	last, err := p.series.lastPass(Latest)
	if err != nil {
		return err
	}
	p.lastBegan = last.GetBegan()
	next := p.series.draft()
	if next.Progress == nil {
		next.Progress = make([]*wire.ArchivedShard, next.Shards)
	}
	err = inShards(p.series.ctx, next.Shards, func(ctx context.Context, shard uint32) (err error) {
		next.Progress[shard], err = p.inShard(ctx, shard).changes(next.Progress[shard])
		return err
	})
	if err != nil {
		return err
	}
	record := &wire.ArchiveRecord{Kind: wire.ArchiveRecord_PASS, Began: p.began, At: p.now(), EveryMs: uint64(p.Every.Milliseconds())}
	for _, w := range p.runs {
		record.At = max(record.At, w.run.To)
	}
	if err := (&blockWriter{to: p.run(passes), block: []*wire.ArchiveRecord{record}}).flush(); err != nil {
		return err
	}
	return p.commit(next)
}

// only stores some keys, unless their actors live in another home than the series'. Only its home knows the number of a state.
func (p *pass) only(keys []string) (*Preserved, error) {
	byShard, all := inTheirShards(keys, p.series.head.Shards), &Preserved{States: map[string]*wire.Change{}, Unread: map[string]string{}}
	err := inShards(p.series.ctx, p.series.head.Shards, func(ctx context.Context, shard uint32) error {
		s := p.inShard(ctx, shard)
		for some := range slices.Chunk(byShard[shard], wire.MaxBundle) {
			changes, err := s.lookUp(some)
			if err != nil {
				return err
			}
			changes = slices.DeleteFunc(changes, func(c *wire.Change) bool { return !c.Destroyed && c.Home != p.series.datacenter() })
			if err := s.store(slices.Clone(changes)); err != nil {
				return err
			}
			p.mu.Lock()
			all.add(changes, s)
			p.mu.Unlock()
		}
		return s.block.flush()
	})
	if err != nil {
		return nil, err
	}
	return all, p.commit(p.series.draft())
}

// inTheirShards returns each shard's keys, in order.
func inTheirShards(keys []string, shards uint32) [][]string {
	byShard := make([][]string, shards)
	for _, key := range slices.Sorted(slices.Values(keys)) {
		shard := wire.ShardOf(key, int(shards))
		byShard[shard] = append(byShard[shard], key)
	}
	return byShard
}

func (p *pass) commit(next *wire.ArchiveHead) error {
	for namespace, w := range p.runs {
		runs, err := w.end()
		if err != nil {
			return err
		}
		addRuns(next, namespace, runs)
	}
	if err := p.packer.flush(); err != nil {
		return err
	}
	err := p.series.commit(next)
	p.summary.At, p.summary.StoredBytes = Time(next.Time), p.series.stored.Load()
	return err
}

// shardPass is a pass's work in one shard.
type shardPass struct {
	*pass
	ctx   context.Context
	shard uint32
	since *wire.ChangeMark // where the shard's last pass cut its log

	cursors map[string][]*cursor // of one namespace, since keys come in order
	block   blockWriter
	unread  map[string]string // the reasons, by key
}

func (p *pass) inShard(ctx context.Context, shard uint32) *shardPass {
	return &shardPass{pass: p, ctx: ctx, shard: shard, unread: map[string]string{}}
}

// ask waits afterwards for as long as the node's budget demands.
func (s *shardPass) ask(question *wire.Backup) (*wire.BackedUp, error) {
	question.Shard, question.Debt, question.ForArchive = s.shard, s.debt(), true
	question.Datacenter = cmp.Or(question.Datacenter, s.series.datacenter())
	answer, err := s.Ask(s.ctx, question)
	if err != nil {
		return nil, err
	}
	return answer, s.rest(time.Duration(answer.RestUs) * time.Microsecond)
}

func (s *shardPass) rest(d time.Duration) error {
	select {
	case <-s.ctx.Done():
	case <-time.After(d):
	}
	return s.ctx.Err()
}

func (s *shardPass) lookUp(keys []string) ([]*wire.Change, error) {
	answer, err := s.ask(&wire.Backup{List: &wire.ListChanges{Keys: keys, OnlyKeys: true}})
	return answer.GetChanges().GetChanges(), err
}

// changes stores what has changed since a shard's last pass, and returns where the next begins.
func (s *shardPass) changes(last *wire.ArchivedShard) (*wire.ArchivedShard, error) {
	s.since = last.GetMark()
	list, listed := &wire.ListChanges{Since: s.since, Keys: last.GetUnread()}, false
	for more := true; more; more = list.From != "" {
		answer, err := s.ask(&wire.Backup{List: list})
		if err != nil {
			return nil, err
		}
		page := answer.Changes
		changes := page.GetChanges()
		if page.GetUnfiltered() {
			if changes, err = s.differing(changes); err != nil {
				return nil, err
			}
			listed = true
		}
		if err := s.store(changes); err != nil {
			return nil, err
		}
		list = &wire.ListChanges{Since: s.since, Keys: list.Keys, Until: page.GetUntil(), From: page.GetNext()}
	}
	if listed {
		s.mu.Lock()
		s.summary.ListedShards++
		s.mu.Unlock()
	}
	if len(s.unread) > wire.MaxBundle { // with no mark, the next pass lists them all
		return new(wire.ArchivedShard), s.block.flush()
	}
	return &wire.ArchivedShard{Mark: list.Until, Unread: slices.Sorted(maps.Keys(s.unread))}, s.block.flush()
}

// previous returns the series' last record of a key, or nil.
func (s *shardPass) previous(key string) (*wire.ArchiveRecord, error) {
	namespace := wire.NamespaceOf(key)
	if _, open := s.cursors[namespace]; !open {
		s.cursors = map[string][]*cursor{namespace: s.series.cursors(namespace)}
	}
	return find(s.cursors[namespace], position{s.shard, key, Latest})
}

// differing does the work of a log, for a shard that has none: it keeps the keys that no longer stand as the series says.
func (s *shardPass) differing(all []*wire.Change) (changes []*wire.Change, _ error) {
	here := s.series.datacenter()
	for _, c := range all {
		was, err := s.previous(c.Key)
		if err != nil {
			return nil, err
		}
		same := was != nil && was.Version == c.Version && was.Id == c.Id && was.Generation == c.Generation && was.Seq == c.Seq && !c.Unsettled
		wasHere := was != nil && was.Home == here && was.Kind != wire.ArchiveRecord_DESTROYED
		cameAndWent := s.lastBegan != 0 && c.LeftAt+clockSlack >= s.lastBegan
		if was.GetKind() == wire.ArchiveRecord_UNREAD || !same && (c.Home == here || wasHere || cameAndWent) {
			changes = append(changes, c)
		}
	}
	return changes, nil
}

// store reads and records some keys, which come in order.
func (s *shardPass) store(changes []*wire.Change) error {
	changes = slices.DeleteFunc(changes, func(c *wire.Change) bool {
		_, is := s.barred[wire.NamespaceOf(c.Key)]
		return is
	})
	for some := range slices.Chunk(changes, wire.MaxBundle) {
		records, err := s.fetch(some)
		if err != nil {
			return err
		}
		for _, r := range records {
			if s.count(r); r.Kind == wire.ArchiveRecord_UNREAD {
				if s.unread[r.Key] = r.Reason; s.series.isUndo() {
					continue
				}
				if was, err := s.previous(r.Key); err != nil {
					return err
				} else if was.GetKind() == r.Kind && was.Version == r.Version { // or each pass would say it again
					continue
				}
			}
			if err := s.block.add(s.run(wire.NamespaceOf(r.Key)), r); err != nil {
				return err
			}
		}
	}
	return nil
}
