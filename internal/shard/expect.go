package shard

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/wire"
)

// actorFrame is a host's frame about one of its actors.
type actorFrame interface {
	GetKey() string
	GetId() string
}

// topicOf says which of one sender's frames must keep their order. It reports false for a frame that never waits for a read.
func topicOf(body wire.Message) (topic string, ok bool) {
	switch m := body.(type) {
	case *wire.Ask:
		return m.Key, m.Op != wire.Op_TICKET && m.Op != wire.Op_DECLARE_LOST
	case *wire.Save, *wire.Load, *wire.ReadPage, *wire.Recall, *wire.Stopped, *wire.Trial, *wire.AwaitCopy, *wire.Ephemeral:
		return m.(actorFrame).GetKey(), true
	case *wire.Consensus:
		return m.Key, true
	case *wire.Read:
		return m.Key, true
	case *wire.Decided:
		return m.Binding.GetKey(), true
	case *wire.Feed:
		return feedTopic, true
	case *wire.Deltas, *wire.FindCopy, *wire.FetchCopy, *wire.ReleaseCopies, *wire.LostWatermarks:
		return copiesTopic, true
	}
	return "", false
}

// These are no actor's key. Their frames are about many actors.
const feedTopic, copiesTopic = "feed", "copies"

// expect says which records a frame will need: see lead.Term.Want. The frame has a topic.
func (l *Leader) expect(f wire.Frame) {
	if !l.dir.ServingAsHome() { // it refuses or drops the frame
		return
	}
	switch m := f.Body.(type) {
	case *wire.Ask:
		switch m.Op {
		case wire.Op_CALL:
			home.Expect(l.home).Wake(m.Key)
		case wire.Op_DESTROY, wire.Op_MOVE, wire.Op_RESCHEDULE:
			home.Expect(l.home).Placement(m.Key)
		default:
			l.dir.Expect(m.Key)
		}
	case *wire.Consensus:
		l.dir.Expect(m.Key)
	case *wire.Read:
		l.dir.Expect(m.Key)
	case *wire.Decided:
		l.expectBinding(m.Binding)
	case *wire.Feed:
		if directory.LearnedAtOnce(m) {
			for _, b := range m.Bindings {
				l.expectBinding(b)
			}
		}
	case *wire.Deltas, *wire.FindCopy, *wire.FetchCopy, *wire.ReleaseCopies, *wire.LostWatermarks:
		l.holder.Expect(m)
	case *wire.Save:
		home.Expect(l.home).Save(m)
	case *wire.Load:
		home.Expect(l.home).Load(m)
	case actorFrame:
		home.Expect(l.home).Host(m.GetKey(), m.GetId())
	}
}

// expectBinding is for a decision that another datacenter tells of.
func (l *Leader) expectBinding(b *wire.Binding) {
	if b == nil {
		return
	}
	if bound := l.dir.Expect(b.Key); b.Version > 1 && (!bound || l.dir.Binding(b.Key).GetVersion() < b.Version) {
		l.holder.ExpectBinding(b.Key)
	}
}
