package node

import (
	"runtime"
	"slices"
	"sync"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/store"
)

const (
	// maxReaders is about the depth of queue at which a disk gives all that it has.
	maxReaders = 64
	// readsPerReader are worth waking another thread for.
	readsPerReader = 8
)

// readers make all leaders' reads of the store (lead.Config.Beside). The leaders bound how many wait.
//
// A read that finds its blocks in memory only computes, and Go has no priorities. So readers get at most half of the cores.
// Those that wait for the disk do not count.
type readers struct {
	atDisk    func() int // how many of the store's reads of files are under way
	computing int

	mu              sync.Mutex
	urgent, patient []pendingRead
	all             []*reader
	idle            []*reader
	taken           uint64
	stopped         bool
	running         sync.WaitGroup
}

type pendingRead struct {
	*lead.Read
	leader *leader
}

// reader is a goroutine, which is kept since a new one would have to grow its stack several times.
type reader struct {
	wake chan struct{}
	// Whose read it is making, or nil, and the count of reads taken by then.
	leader *leader
	number uint64
}

func newReaders(atDisk func() int) *readers {
	return &readers{atDisk: atDisk, computing: max(1, runtime.GOMAXPROCS(0)/2)}
}

// add queues reads. Each is given to leader.fetched once it has run, unless its term is over.
func (p *readers) add(l *leader, reads []*lead.Read) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range reads {
		if r.Patient && !r.Follows {
			p.patient = append(p.patient, pendingRead{r, l})
		} else {
			p.urgent = append(p.urgent, pendingRead{r, l})
		}
	}
	p.hire()
}

// hire wakes one more reader if the queue needs it. That one may wake the next.
func (p *readers) hire() {
	waiting := len(p.urgent) + len(p.patient)
	if waiting == 0 || p.stopped {
		return
	}
	computing := len(p.all) - len(p.idle) - p.atDisk()
	switch {
	case computing >= p.computing || waiting <= computing*readsPerReader:
	case len(p.idle) > 0:
		last := len(p.idle) - 1
		p.idle[last].wake <- struct{}{}
		p.idle = p.idle[:last]
	case len(p.all) < maxReaders:
		r := &reader{wake: make(chan struct{}, 1)}
		p.all = append(p.all, r)
		p.running.Go(func() { p.work(r) })
	}
}

// supervise is called regularly. It finds the reads that wait behind a reader which has since got stuck.
func (p *readers) supervise() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hire()
}

func (p *readers) work(r *reader) {
	for {
		next, ok := p.take(r)
		if !ok {
			if _, open := <-r.wake; !open {
				return
			}
		} else if run(next.Read) {
			next.leader.fetched(next.Read)
		}
	}
}

// take returns a reader's next read. If it has none, the reader counts as idle.
func (p *readers) take(r *reader) (next pendingRead, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queue := &p.urgent
	if len(*queue) == 0 {
		queue = &p.patient
	}
	if len(*queue) == 0 || p.stopped || len(p.all)-len(p.idle)-p.atDisk() > p.computing {
		r.leader, p.idle = nil, append(p.idle, r)
		return next, false
	}
	next, (*queue)[0] = (*queue)[0], next
	*queue = (*queue)[1:]
	p.taken++
	r.leader, r.number = next.leader, p.taken
	p.hire()
	return next, true
}

// run reports false if a read's term is over, or the store has failed, in which case that stops and says why.
func run(r *lead.Read) (finished bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil, store.ReadError:
		default:
			panic(cause)
		}
	}()
	return kv.DuringTerm(func() { r.Run(clock.Now()) })
}

// oldest returns a number for the longest of a leader's reads that are running, or 0.
func (p *readers) oldest(l *leader) (number uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.all {
		if r.leader == l && (number == 0 || r.number < number) {
			number = r.number
		}
	}
	return number
}

// stop returns once the store will be read no more.
func (p *readers) stop() {
	p.mu.Lock()
	p.stopped = true
	all := slices.Clone(p.all)
	p.mu.Unlock()
	for _, r := range all {
		close(r.wake)
	}
	p.running.Wait()
}
