package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/testactor"
)

const (
	payloadBytes = 200 // of every request and reply
	stateBytes   = 1024
)

// A caller calls a method of an actor, in whichever system.
type caller func(ctx context.Context, s *subject, method string, body []byte) ([]byte, error)

// A subject is one actor under test, and what its answers must therefore be.
type subject struct {
	index int
	key   string

	mu      sync.Mutex
	id      string
	host    string // that first answered
	sent    uint32 // writes, answered or not
	highest uint32 // count in any answer
	given   []bool // counts that writes were answered with
}

func newSubjects(prefix string, n int) []*subject {
	subjects := make([]*subject, n)
	for i := range subjects {
		subjects[i] = &subject{index: i, key: prefix + strconv.Itoa(i), given: []bool{false}}
	}
	return subjects
}

func anyOf(subjects []*subject) *subject { return subjects[rand.IntN(len(subjects))] }

// wake writes once to each subject, so that all are awake and have state.
func wake(ctx context.Context, call caller, subjects []*subject) error {
	return forEach(ctx, subjects, func(ctx context.Context, s *subject) error { return s.call(ctx, call, testactor.Write) })
}

// call checks that the reply is whole, answers this very request, comes from the one actor that the key has
// ever had, and has a count that is neither stale nor invented. No two writes may get the same count.
func (s *subject) call(ctx context.Context, call caller, method string) error {
	write := method == testactor.Write
	s.mu.Lock()
	least := s.highest
	if write {
		least, s.sent, s.given = least+1, s.sent+1, append(s.given, false)
	}
	s.mu.Unlock()

	request := testactor.Request{Number: rand.Uint64(), Sleep: time.Hour, StateBytes: stateBytes, ReplyBytes: payloadBytes}.Encode(payloadBytes)
	body, err := call(ctx, s, method, request)
	if err != nil {
		return err
	}
	reply, err := testactor.DecodeReply(body, request)
	if err != nil {
		return fmt.Errorf("%w from %s: %w", errWrong, s.key, err)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.id == "" {
		s.id, s.host = string(reply.ID), string(reply.Host)
	}
	if string(reply.ID) != s.id || reply.Lost || reply.Damaged || reply.Count < least || reply.Count > s.sent || write && s.given[reply.Count] {
		return fmt.Errorf("%w to a %s of %s: want ID %s and a count from %d to %d, got %+v", errWrong, method, s.key, s.id, least, s.sent, reply)
	}
	s.highest = max(s.highest, reply.Count)
	s.given[reply.Count] = s.given[reply.Count] || write
	return nil
}

// A counter is the rivals' actor. It answers as Berth's test actor does, from memory alone.
type counter struct {
	id    []byte
	count uint32
}

func (c *counter) handle(method string, body []byte) []byte {
	if method == testactor.Write {
		c.count++
	}
	number, checksum := binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint32(body[len(body)-4:])
	return testactor.Reply{Number: number, Checksum: checksum, Count: c.count, ID: c.id}.Encode(payloadBytes)
}
