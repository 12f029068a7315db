package sidecar

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
)

const (
	// maxFrame is more than the largest value or message with a batch of writes. The child refuses to send more.
	maxFrame = 128 << 20
	// keptBuffer is the most that the buffer for sending keeps between frames.
	keptBuffer = 1 << 20
	lengthSize = 4
)

// request is a frame from the child. Each operation uses only some of the fields.
type request struct {
	Op         string
	Scope, Ask uint64
	// Of is another scope or an instance, and Released lists the scopes that the program can no longer send through.
	Of       uint64
	Released []uint64

	Kind, Key, Name, ID, Event     string
	Except                         []string
	Number                         int64
	Seconds                        float64
	Text, Ephemeral, Reverse, Past bool
	Error                          *problem

	parts [][]byte
	// after is closed once all that the program had sent late, before this frame, has taken effect.
	after <-chan struct{}
}

// part returns nil if there is no such part.
func (r *request) part(i int) []byte {
	if i < len(r.parts) {
		return r.parts[i]
	}
	return nil
}

func (r *request) duration() time.Duration { return duration(r.Seconds) }

// duration stops at about two centuries, since a longer one would overflow.
func duration(seconds float64) time.Duration {
	const longest = 200 * 365 * 24 * 3600
	return time.Duration(max(-longest, min(seconds, longest)) * float64(time.Second))
}

// notice is a frame to the child.
type notice struct {
	Op    string   `json:"op"`
	Scope uint64   `json:"scope,omitempty"`
	Ask   uint64   `json:"ask,omitempty"`
	Value any      `json:"value,omitempty"`
	Error *problem `json:"error,omitempty"`
}

// object is a value for the child.
type object = map[string]any

// problem is an error on its way between the processes.
type problem struct {
	Code      string `json:"code"`
	Detail    string `json:"detail"`
	Retryable bool   `json:"retryable,omitempty"`
	Maybe     bool   `json:"maybe,omitempty"`
	ID        string `json:"id,omitempty"`
}

func (p *problem) Error() string { return p.Detail }

// errOver is what the child turns into a cancellation, since the program must not handle it as an error.
var errOver = &problem{Code: "over", Detail: "the run has ended"}

func problemOf(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok || err == nil {
		return p
	}
	if e, ok := errors.AsType[*client.Error](err); ok {
		return &problem{e.Code, e.Detail, e.Retryable, e.Maybe, e.ID}
	}
	if e, ok := errors.AsType[*actor.StepError](err); ok {
		return &problem{Code: e.Code, Detail: e.Detail}
	}
	return &problem{Code: wire.CodeBadRequest, Detail: err.Error()}
}

// link carries frames. A frame is its length and then its parts, each with its own length first. The first part is the header.
type link struct {
	conn net.Conn
	in   *bufio.Reader

	mu      sync.Mutex
	out     []byte
	spare   []byte
	writing bool
}

func newLink(conn net.Conn) *link { return &link{conn: conn, in: bufio.NewReaderSize(conn, 64<<10)} }

// send leaves the frame to whoever is writing already, so that a busy link makes few system calls.
// It reports no error, because a link that is broken ends the host as soon as it is read.
func (l *link) send(header notice, parts ...[]byte) {
	encoded, err := json.Marshal(header)
	if err != nil {
		panic(err)
	}
	size := lengthSize + len(encoded)
	for _, part := range parts {
		size += lengthSize + len(part)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out = appendPart(binary.BigEndian.AppendUint32(l.out, uint32(size)), encoded)
	for _, part := range parts {
		l.out = appendPart(l.out, part)
	}
	if l.writing {
		return
	}
	for l.writing = true; len(l.out) > 0; {
		batch := l.out
		l.out, l.spare = l.spare, nil
		l.mu.Unlock()
		_, _ = l.conn.Write(batch)
		l.mu.Lock()
		if cap(batch) <= keptBuffer {
			l.spare = batch[:0]
		}
	}
	l.writing = false
}

func appendPart(frame, part []byte) []byte {
	return append(binary.BigEndian.AppendUint32(frame, uint32(len(part))), part...)
}

// answer does nothing if the child has not asked for one.
func (l *link) answer(r *request, value any, err error, parts ...[]byte) {
	if r.Ask != 0 {
		l.send(notice{Op: "answer", Ask: r.Ask, Value: value, Error: problemOf(err)}, parts...)
	}
}

var errGarbled = errors.New("the program has sent what is not a frame: it must leave the descriptor in BERTH_SIDECAR_FD to the package berth")

func (l *link) read() (*request, error) {
	var length [lengthSize]byte
	if _, err := io.ReadFull(l.in, length[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxFrame {
		return nil, errGarbled
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(l.in, frame); err != nil {
		return nil, err
	}
	var parts [][]byte
	for len(frame) >= lengthSize {
		end := lengthSize + int(binary.BigEndian.Uint32(frame))
		if end > len(frame) {
			break
		}
		parts, frame = append(parts, frame[lengthSize:end:end]), frame[end:]
	}
	if len(frame) > 0 || len(parts) == 0 {
		return nil, errGarbled
	}
	r := &request{parts: parts[1:]}
	if err := json.Unmarshal(parts[0], r); err != nil {
		return nil, fmt.Errorf("%w: %w", errGarbled, err)
	}
	return r, nil
}
