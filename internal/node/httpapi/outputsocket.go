package httpapi

import (
	"net/http"
	"time"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/wire"
)

// readerSocket is an http.ResponseWriter that sends a task's events as the binary messages of a WebSocket.
// A browser has only six HTTP connections to a node, so six readers that each held one would keep it from making any call.
type readerSocket struct {
	conn *websocket.Conn
	gone chan struct{}
}

// acceptReader upgrades a request, and calls left once the reader has. If it fails, it has answered.
func acceptReader(w http.ResponseWriter, r *http.Request, left func()) (*readerSocket, error) {
	conn, err := accept(w, r, protocolAccepted)
	if err != nil {
		return nil, err
	}
	s := &readerSocket{conn, make(chan struct{})}
	go func() {
		defer close(s.gone)
		drain(conn)
		left()
	}()
	return s, nil
}

func (s *readerSocket) Header() http.Header { return http.Header{} }
func (s *readerSocket) WriteHeader(int)     {}
func (s *readerSocket) Flush()              {}

func (s *readerSocket) SetWriteDeadline(t time.Time) error { return s.conn.SetWriteDeadline(t) }

func (s *readerSocket) Write(p []byte) (int, error) {
	return (&tunnel{socket: s.conn}).Write(p)
}

// refuse sends, as the only text message, what would have been the body of an error's response.
func (s *readerSocket) refuse(why *wire.Error) {
	_ = s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))               // it never fails
	_ = s.conn.WriteMessage(websocket.TextMessage, marshal(problemOf(why))) // a failure means that the reader has gone
}

func (s *readerSocket) hangUp() { _ = s.conn.Close() } // it may be closed already

// finish waits for the answer to its close, or TCP might drop what the reader has yet to read.
func (s *readerSocket) finish() {
	defer s.hangUp()
	defer time.AfterFunc(patience, s.hangUp).Stop()
	_ = sendClose(s.conn, websocket.CloseNormalClosure, "") // a failure means that the reader has gone
	<-s.gone
}
