package httpapi

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/wire"
)

// A browser cannot see a WebSocket's pings, so it cannot tell a quiet actor from a node that has vanished.
// A client may therefore ask for heartbeats, which are text messages that start with a zero byte.
// A text of the actor's that starts with one gets a second, so that it is never taken for a heartbeat.
const (
	heartbeatMark = 0
	// A heartbeat is sent once nothing has been for this long.
	heartbeatEvery = 2 * time.Second
	// A client sees nothing of a message until it has all of it, which on a slow link looks like silence.
	// So a message of more than this follows a heartbeat that gives its size.
	maxUnannounced = 16 << 10
	// A node that vanishes during such a message goes unnoticed for as long as the slowest link would need for it.
	// So a client that offers this subprotocol gets one of over pieceBytes as several, and sees it arrive.
	protocolPieces = "berth.pieces"
	pieceBytes     = 32 << 10
)

// heartbeats writes one socket's messages, and heartbeats among them.
type heartbeats struct {
	mu      sync.Mutex // keeps a heartbeat from coming between a message and its announcement
	write   func(kind int, data []byte) error
	idle    *time.Timer
	stopped bool
	onPiece func() // set if the client takes pieces, and called as by watchPieces
}

func startHeartbeats(write func(kind int, data []byte) error) *heartbeats {
	h := &heartbeats{write: write}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.idle = time.AfterFunc(heartbeatEvery, h.beat)
	return h
}

func (h *heartbeats) beat() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stopped {
		return
	}
	err := h.write(websocket.TextMessage, []byte{heartbeatMark})
	if err == nil { // else the socket has closed, which its reader sees too
		h.idle.Reset(heartbeatEvery)
	}
}

// isPlain reports whether a message is one frame, and the same for every client, with heartbeats or without.
func isPlain(post *wire.Post) bool {
	return post.Code == 0 && len(post.Data) <= maxUnannounced && (!post.Text || len(post.Data) == 0 || post.Data[0] != heartbeatMark)
}

// postpone follows plain messages, which are not written through send.
func (h *heartbeats) postpone() { h.idle.Reset(heartbeatEvery) }

// send writes one of the actor's messages.
func (h *heartbeats) send(kind int, data []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer h.postpone()
	if h.onPiece != nil && len(data) > pieceBytes {
		return h.sendPieces(kind, data)
	}
	if len(data) > maxUnannounced {
		size := strconv.AppendInt([]byte{heartbeatMark}, int64(len(data)), 10)
		if err := h.write(websocket.TextMessage, size); err != nil {
			return err
		}
	}
	if kind == websocket.TextMessage && len(data) > 0 && data[0] == heartbeatMark {
		data = append([]byte{heartbeatMark}, data...) // a copy, since sockets share their messages
	}
	return h.write(kind, data)
}

// sendPieces writes a heartbeat with a message's type and size, and then its bytes as binary messages.
func (h *heartbeats) sendPieces(kind int, data []byte) error {
	head := []byte{heartbeatMark, 'b'}
	if kind == websocket.TextMessage {
		head[1] = 't'
	}
	if err := h.write(websocket.TextMessage, strconv.AppendInt(head, int64(len(data)), 10)); err != nil {
		return err
	}
	written := 0
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := h.write(websocket.BinaryMessage, piece); err != nil {
			return err
		}
		if written += len(piece); written%wire.PieceBytes == 0 {
			h.onPiece()
		}
	}
	return nil
}

func (h *heartbeats) stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped = true
	h.idle.Stop()
}
