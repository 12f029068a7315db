package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/store/disk"
)

const (
	// sizeEvery is how often the shards' sizes are estimated.
	sizeEvery = 2 * time.Second
	// endSyncEvery bounds the writes before a power cut in which damage to the log could pass for a torn write.
	endSyncEvery = time.Second
	// failedStopTimeout is how long a store whose disk has failed may take to stop, before it ends the process.
	failedStopTimeout = time.Minute
)

// Run drives the store until ctx ends, and then calls HandOver. It returns early if the disk fails.
// Either way every term has been Deposed by then. Call it once.
func (s *Store) Run(ctx context.Context) error {
	s.running.Store(true)
	s.wake()
	defer context.AfterFunc(ctx, func() {
		s.HandOver()
		s.end()
	})()
	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	s.workers.Go(func() { s.reclaim(background) })
	s.workers.Go(func() { s.measureFiles(background) })
	s.workers.Go(func() { s.sizeShards(background) })
	s.workers.Go(func() { s.syncLogEnd(background) })
	s.node.Every(background, tickInterval, func() { s.post(input{call: func() { s.ticked = true }}) })
	<-s.over
	s.noteHandedOver() // if the disk has failed, there is nothing to wait for
	stopBackground()

	s.running.Store(false)
	s.mu.Lock()
	s.node.halt()
	s.mu.Unlock()
	s.ready.Store(new(errors.New("the store has stopped")))
	err := s.err()
	if err != nil {
		// Work that waits for the failed disk cannot be interrupted. It must not keep a node alive that serves nothing.
		giveUp := time.AfterFunc(failedStopTimeout, func() { panic(fmt.Sprintf("store: the disk failed, and its work does not end: %v", err)) })
		defer giveUp.Stop()
	}
	s.workers.Wait()
	return err
}

// HandOver spends under a second giving this node's shards to others, for which Send and Receive must still work.
// The node leads nothing from then on, but goes on as a follower until Run ends.
func (s *Store) HandOver() {
	s.post(input{call: s.node.stop})
	select {
	case <-s.handedOver:
	case <-time.After(stopTimeout):
		s.noteHandedOver()
	}
}

func (s *Store) end() {
	select {
	case s.over <- struct{}{}:
	default:
	}
}

func (s *Store) post(in input) {
	s.inbox.put(in)
	s.wake()
}

// drive lets a function use the node, unless the store has stopped or failed.
func (s *Store) drive(use func()) {
	var err error
	defer func() {
		if err != nil {
			s.fail(err)
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	defer disk.Recover(&err)
	if s.running.Load() && s.err() == nil {
		use()
	}
}

func (s *Store) takeTurn() {
	n := s.node
	s.inputs, s.ticked = s.inbox.take(s.inputs), false
	for _, in := range s.inputs {
		s.handle(in)
	}
	// Inputs come before the tick, so that a loop which was starved does not blame its peers.
	if s.ticked {
		n.tick()
	}
	if s.err() != nil {
		return
	}
	if more := n.settle(); more {
		s.wake()
	}
	s.syncOrGather()
	if n.paced {
		n.paced = false
		s.retryLater()
	}
	if n.regrouped {
		n.regrouped = false
		s.members.Store(new(n.members()))
	}
	if s.ticked {
		s.ready.Store(new(n.readiness()))
		if n.membersAreCurrent() {
			s.membersCurrentUntil.Store(int64(n.Now() + pollTicks*tickInterval))
		}
		s.willing.Store(n.willing())
		s.noRoom.Store(n.noRoomForReplica())
		s.publishSpace()
		s.stats.Store(&stats{n.lags(), n.snapshots, n.unseated})
		s.settled.Store(s.settled.Load() || !slices.ContainsFunc(n.replicas, (*replica).awaitsItsShard))
	}
	if n.stopped() {
		s.noteHandedOver()
	}
}

func (s *Store) retryLater() {
	if s.retry == nil {
		s.retry = time.AfterFunc(paceRetry, s.wake)
	} else {
		s.retry.Reset(paceRetry)
	}
}

// sizeShards tells the node how large each shard is, until ctx ends. It has its own goroutine because it may wait for the disk.
func (s *Store) sizeShards(ctx context.Context) {
	for {
		for _, r := range s.node.replicas {
			size := s.node.state.Size(r.shard)
			s.post(input{call: func() { r.size = size }})
		}
		select {
		case <-wakeup.After(sizeEvery):
		case <-ctx.Done():
			return
		}
	}
}

// syncLogEnd keeps the note of the log's end durable, until ctx ends. No commit waits for that.
func (s *Store) syncLogEnd(ctx context.Context) {
	for {
		select {
		case <-wakeup.After(endSyncEvery):
		case <-ctx.Done():
			return
		}
		if err := s.node.log.SyncEnd(); err != nil {
			s.fail(fmt.Errorf("syncing the note of the log's end: %w", err))
		}
	}
}

func (s *Store) handle(in input) {
	switch {
	case in.call != nil:
		in.call()
	case in.from != 0:
		s.received.Add(-int64(len(in.data)))
		s.node.receive(in.from, in.data)
	default:
		s.node.propose(in.shard, in.term, in.data)
	}
}

// start gives a lane a goroutine for as long as it has tasks, unless the caller is writeLog, which lends its own.
func (s *Store) start(l lane, t task) {
	if first := s.lanes[l].put(t); first {
		s.workers.Add(1)
		if l != logLane {
			go s.work(l)
		}
	}
}

func (s *Store) writeLog() {
	if s.resting.Load() {
		return
	}
	due := false
	s.drive(func() { due = s.node.write() })
	if due {
		began := time.Now()
		s.work(logLane)
		took := time.Since(began)
		s.node.Synced(took)
		if rest := s.anticipator.rest(took); rest > 0 {
			s.resting.Store(true)
			time.AfterFunc(rest, func() { s.resting.Store(false); s.wake() })
		}
	}
}

// work runs one lane's tasks in order. It goes on after a failure, since later tasks close files,
// and any task that builds on another is started only by that one's done.
func (s *Store) work(l lane) {
	defer s.workers.Done()
	for tasks := s.lanes[l].take(nil); len(tasks) > 0; tasks = s.lanes[l].take(tasks) {
		for _, t := range tasks {
			if err := t.run(); err != nil {
				s.fail(err)
			} else if t.done != nil {
				if l == logLane && s.node.Finishing != nil {
					s.node.Finishing()
				}
				s.post(input{call: t.done})
			}
		}
	}
}
