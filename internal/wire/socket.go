package wire

import (
	"errors"
	"io"
	"net"
	"strings"
)

// SocketMethod is the method by which gateways tell an actor of its sockets. It is not a valid name, so no caller can use it.
const SocketMethod = "$socket"

// CodeOutOfOrder refuses a socket's message that is not its connection's next. Users never see it.
const CodeOutOfOrder = "out_of_order"

// Limits on sockets, in bytes.
const (
	MaxMessage    = 32 << 20
	MaxPost       = MaxBody // a larger message travels in pieces, and is not saved
	PieceBytes    = 256 << 10
	MaxAttachment = 4 << 10
	MaxQuery      = 8 << 10
	MaxReason     = 123 // of a close, by RFC 6455
)

// The codes with which Berth closes a socket. The reason is an error's code, a colon and its detail.
const (
	CloseAbnormal  = 1006 // only a hook sees it: the client or its gateway vanished
	CloseRefused   = 1008 // it was never opened, and a repeat would change nothing
	CloseFailed    = 1011 // the actor failed to handle a message
	CloseLost      = 1012 // retryable: a message may have been lost, or the node is stopping
	CloseTryLater  = 1013 // retryable: the client read too slowly, or it could not be opened just now
	CloseDestroyed = 4410

	CloseUnauthenticated = 4401 // its token has expired or been withdrawn; a socket with another may work
	CloseBlocked         = 4403 // an operator has suspended its namespace, or revoked its token's subject
)

// RefreshPrefix starts a client's text message that is for the node: the rest is the socket's next token.
const RefreshPrefix = "\x00berth-token "

// A client that offers the subprotocol MarkCloses gets CloseMark before the reason of its actor's close, unless that reason is
// of the longest. The two sides' closes may cross, and the client could not otherwise tell the actor's from the echo of an equal one.
// It is off by default because the client must take the mark out. Offer it if a clean close must prove that every message was handled,
// as both SDKs do (journal/bugs/actors-close-passes-for-echo.md).
// It is a subprotocol because an older node ignores one that it does not know, but refuses such a parameter.
const (
	MarkCloses = "berth.mark-closes"
	CloseMark  = "\x00"
)

// PartyOf returns the party that a connection's ID starts with.
func PartyOf(connection string) string { return connection[:min(len(connection), IDLength)] }

// CloseReason words an error as the reason of a close.
func CloseReason(err *Error) string {
	reason := err.Code + ": " + err.Detail
	return strings.ToValidUTF8(reason[:min(len(reason), MaxReason)], "")
}

// PushWindow bounds the cost of the posts that a leader has pushed on one channel, and has not heard were taken.
// A page or a Save may overstep it. They share a link with votes and calls, which would wait behind any more.
const PushWindow = 2 << 20

// Cost is how much of the window a Push takes.
func (m *Push) Cost() (cost uint64) {
	for _, post := range m.Posts {
		cost += uint64(post.SizeVT())
	}
	for _, post := range m.Ephemeral {
		cost += uint64(post.SizeVT())
	}
	return cost
}

// Pieces says in how many a large message of so many bytes travels.
func Pieces(size int) int { return (size + PieceBytes - 1) / PieceBytes }

// PieceOf returns one of them, or nothing if there are fewer.
func PieceOf(message []byte, piece uint32) []byte {
	rest := message[min(int(piece)*PieceBytes, len(message)):]
	return rest[:min(PieceBytes, len(rest))]
}

// SocketConn is the connection beneath a WebSocket. It never returns io.EOF, which the WebSocket library would take for
// the end of the message that it is reading, and so pass on a part of that as the whole. A socket that ends well has a close frame.
type SocketConn struct{ net.Conn }

func (c SocketConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// StoredSize is how much of an outbox, which may be nil, is written to disk.
func (m *Outbox) StoredSize() int {
	return (&Outbox{Epoch: m.GetEpoch(), Next: m.GetNext(), Parties: m.GetParties(), Posts: m.GetPosts()}).SizeVT()
}
