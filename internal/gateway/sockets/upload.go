package sockets

import "berth.dev/berth/internal/wire"

// maxPieces bounds the pieces that one socket is uploading, or one party is downloading. They share links with votes and calls.
const maxPieces = 8

// upload is the progress of a socket's oldest unhandled message, if that is large.
// The host keeps the pieces only in memory, so they are all sent again if its generation ends.
type upload struct {
	number uint64
	taken  []bool // by piece
	next   int    // the piece to look at next
	count  int    // of those taken
	best   int    // the highest count so far. Only a higher one is progress, or a host that kept losing them would never stall the socket
}

// uploadPieces sends what it can of a large message, and reports whether the host has all of it.
func (k *Socket) uploadPieces(message *wire.SocketEvent) bool {
	u := k.upload
	if u == nil || u.number != message.Number {
		u = &upload{number: message.Number, taken: make([]bool, wire.Pieces(len(message.Data)))}
		k.upload = u
	}
	for u.next < len(u.taken) && k.inFlight < maxPieces && !k.failed && k.awaits(message.Number) {
		piece := uint32(u.next)
		if u.next++; u.taken[piece] {
			continue
		}
		k.call(&wire.SocketEvent{
			Kind: wire.SocketEvent_UPLOAD, Connection: k.id, Number: message.Number,
			Piece: piece, Size: uint32(len(message.Data)), Data: wire.PieceOf(message.Data, piece),
		}, func(reply *wire.Reply) { k.onUploaded(u, piece, message, reply) })
	}
	return u.count == len(u.taken)
}

func (k *Socket) onUploaded(u *upload, piece uint32, message *wire.SocketEvent, reply *wire.Reply) {
	if reply.Error != nil || k.phase == over {
		k.onReply(message, reply)
		return
	}
	k.inFlight--
	u.taken[piece] = true
	if u.count++; u.count > u.best {
		u.best, k.movedAt, k.failures = u.count, k.s.Now(), 0
	}
	k.goOn()
}

// uploaded returns the event that has the host handle a message whose pieces it has taken.
func uploaded(message *wire.SocketEvent) *wire.SocketEvent {
	return &wire.SocketEvent{
		Kind: wire.SocketEvent_UPLOADED, Connection: message.Connection, Number: message.Number, Size: uint32(len(message.Data)), Text: message.Text,
	}
}

// rewind has the pieces that were not taken sent again. None may be under way.
func (u *upload) rewind() {
	if u != nil {
		u.next = 0
	}
}

// onRefusal starts from the first piece if the host says that it lacks one.
func (u *upload) onRefusal(event *wire.SocketEvent, err *wire.Error) {
	if event.Kind == wire.SocketEvent_UPLOADED && err.Code == wire.CodeOutOfOrder && u.number == event.Number {
		clear(u.taken)
		u.count = 0
	}
}
