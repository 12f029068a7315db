package wire

import "sync"

// maxRecycledBody bounds the buffer that a recycled message keeps. No limit counts that, once it holds a shorter body.
const maxRecycledBody = 4 << 10

var (
	requests = sync.Pool{New: func() any { return new(Request) }}
	replies  = sync.Pool{New: func() any { return new(Reply) }}
)

func recycledRequest() Message { return requests.Get().(*Request) }
func recycledReply() Message   { return replies.Get().(*Reply) }

// Recycle lets ParseFrame use the memory of a Request that it made, and of its Body, for another. Nobody may refer to either
// afterwards. Its strings and nested messages are never reused, so they may be kept.
//
// Both are wiped at once. So a mistake shows in any test, and not only when another caller's bytes happen to arrive in time.
func (m *Request) Recycle() {
	*m = Request{Body: wiped(m.Body)}
	requests.Put(m)
}

// Recycle is as for a Request.
func (m *Reply) Recycle() {
	*m = Reply{Body: wiped(m.Body)}
	replies.Put(m)
}

func wiped(body []byte) []byte {
	if cap(body) > maxRecycledBody {
		return nil
	}
	clear(body)
	return body[:0]
}

// BodyBorrower is the context of a client's request. It reports whether the callback keeps no part of the reply's body.
type BodyBorrower interface{ BorrowsBerthReply() bool }
