package host

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

// A message of over wire.MaxPost is never saved. It stays in its host's memory, and passes to or from a gateway in pieces.
// Each piece is a call with no handler, so other calls go on between them. See journal/large-messages.md.

const (
	// MaxLargeSends bounds the bytes of the large messages that one call sends.
	MaxLargeSends = 128 << 20
	// maxLargeBytes bounds those that a shard keeps, in both directions together.
	maxLargeBytes = 256 << 20
	// A large message is given up once none of its pieces has moved for this long. Gateways give up sooner.
	largeLife = 30 * time.Second
)

var (
	crowdedReason = wire.CloseReason(errCrowded())
	oldNodeReason = wire.CloseReason(wire.Errorf(wire.CodeTooLarge, "this node must be upgraded to pass on a message of over 1 MiB"))
)

func errCrowded() *wire.Error {
	return wire.Errorf(wire.CodeOverloaded, "the actor's host has too many large messages under way")
}

// largeID names an upload by its connection, and a post by its number.
type largeID struct {
	connection string
	post       uint64
}

type largeMessage struct {
	data   []byte
	expiry timer.Timer

	parties []string // of a post: those that may still want it
	number  uint64   // of an upload: the message's
	arrived []bool   // of an upload: by piece
}

// largeMessages is an actor's.
type largeMessages map[largeID]*largeMessage

// keepLarge reports whether the shard had room for a message.
func (own *sockets) keepLarge(s *Shard, id largeID, m *largeMessage, size int) bool {
	if s.sockets.largeBytes+size > maxLargeBytes {
		return false
	}
	if own.large == nil {
		own.large = largeMessages{}
	}
	s.sockets.largeBytes += size
	own.large[id] = m
	m.expiry.Fire = func() { own.large.drop(s, id) }
	m.touch(s)
	return true
}

func (m *largeMessage) touch(s *Shard) { s.timers.Set(&m.expiry, s.now+largeLife) }

func (all largeMessages) drop(s *Shard, id largeID) {
	if m := all[id]; m != nil {
		s.sockets.largeBytes -= len(m.data)
		s.timers.Stop(&m.expiry)
		delete(all, id)
	}
}

// largePost is a message that a call has sent, and the post that stands for it.
type largePost struct {
	post *wire.Post
	data []byte
}

func (c *Call) postLarge(post *wire.Post) {
	own := c.socket
	if own.largeBytes += len(post.Data); own.largeBytes > MaxLargeSends {
		c.reject(wire.Errorf(wire.CodeTooLarge, "the call's large messages are over the limit of %d bytes", MaxLargeSends))
		return
	}
	own.large = append(own.large, largePost{post, post.Data})
	post.Size, post.Data, post.Code, post.Reason = uint32(len(post.Data)), nil, wire.CloseLost, oldNodeReason
	own.add(post)
	c.checkWrites()
}

// commitLarge keeps a successful call's large messages, whose posts have just been numbered.
// One that has no room closes its recipients, so that those which are under way can still finish.
func (own *sockets) commitLarge(s *Shard, sent []largePost) {
	for _, l := range sent {
		m := &largeMessage{data: l.data, parties: []string{wire.PartyOf(l.post.To)}}
		if l.post.To == "" {
			m.parties = own.parties()
		}
		kept := own.keepLarge(s, largeID{post: l.post.Number}, m, len(l.data))
		if !kept {
			l.post.Size, l.post.Code, l.post.Reason = 0, wire.CloseTryLater, crowdedReason
		}
	}
}

// download answers DOWNLOAD and DOWNLOADED.
func (all largeMessages) download(s *Shard, event *wire.SocketEvent) []byte {
	id := largeID{post: event.Number}
	m := all[id]
	switch {
	case m == nil:
	case event.Kind == wire.SocketEvent_DOWNLOAD:
		m.touch(s)
		return wire.PieceOf(m.data, event.Piece)
	default:
		if m.parties = slices.DeleteFunc(m.parties, func(p string) bool { return p == event.Connection }); len(m.parties) == 0 {
			all.drop(s, id)
		}
	}
	return nil
}

// answerDownload reports whether a request was about a large post, and has been answered while a handler runs. That may stream for minutes.
// A gateway knows of a post only once it is saved, so the answer shows nothing that could be lost.
func (s *Shard) answerDownload(a *actor, at attempt, m *wire.Request) bool {
	if a.work == nil || a.work.running == nil || a.sockets == nil || len(a.sockets.large) == 0 || !s.leasedFor(a) {
		return false
	}
	event := new(wire.SocketEvent)
	if event.UnmarshalVT(m.Body) != nil || event.Kind != wire.SocketEvent_DOWNLOAD && event.Kind != wire.SocketEvent_DOWNLOADED {
		return false
	}
	s.reply(at, m, a.sockets.large.download(s, event), nil)
	return true
}

// upload takes a piece of a connection's next message.
func (own *sockets) upload(s *Shard, event *wire.SocketEvent) *wire.Error {
	id, size := largeID{connection: event.Connection}, int(event.Size)
	if size > wire.MaxMessage {
		return wire.Errorf(wire.CodeTooLarge, "a message of %d bytes is over the limit of %d", size, wire.MaxMessage)
	}
	m := own.large[id]
	if m == nil || m.number != event.Number {
		own.large.drop(s, id)
		m = &largeMessage{number: event.Number, arrived: make([]bool, wire.Pieces(size))}
		kept := own.keepLarge(s, id, m, size)
		if !kept {
			return errCrowded()
		}
		m.data = make([]byte, size)
	}
	piece := wire.PieceOf(m.data, event.Piece)
	if len(piece) == 0 || len(piece) != len(event.Data) {
		return wire.Errorf(wire.CodeBadRequest, "that is no piece of the message")
	}
	copy(piece, event.Data)
	m.arrived[event.Piece] = true
	m.touch(s)
	return nil
}

// assemble turns UPLOADED into its MESSAGE, and reports whether all of that is here.
func (all largeMessages) assemble(event *wire.SocketEvent) bool {
	m := all[largeID{connection: event.Connection}]
	if m == nil || m.number != event.Number || slices.Contains(m.arrived, false) {
		return false
	}
	event.Kind, event.Data = wire.SocketEvent_MESSAGE, m.data
	return true
}
