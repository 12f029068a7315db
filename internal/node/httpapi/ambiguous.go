package httpapi

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"unicode"
)

// lengthHeaders notices a request whose length a proxy may have read in another way. Its connection must then close, or a part
// of its body could be served as a request (RFC 9112, 6.1). A handler cannot tell, since net/http removes the header that it
// ignores. So this looks for both names in all that net/http is given. One in a body or a nearby request costs only a connection.
type lengthHeaders struct {
	length, encoding lineFinder
	upgraded         atomic.Bool // to a WebSocket, so no request follows
}

func (h *lengthHeaders) gave(text []byte) {
	if h.upgraded.Load() {
		return
	}
	h.length.search(text, "content-length:")
	h.encoding.search(text, "transfer-encoding:")
}

// forget is for when net/http holds no part of any request.
func (h *lengthHeaders) forget() {
	h.length.found.Store(false)
	h.encoding.found.Store(false)
}

func (h *lengthHeaders) ambiguous(r *http.Request) bool {
	if !r.ProtoAtLeast(1, 1) {
		return h.encoding.found.Load()
	}
	return len(r.TransferEncoding) > 0 && h.length.found.Load()
}

// lineFinder looks for a line with a given start, in either case, in text that comes in pieces.
type lineFinder struct {
	found   atomic.Bool
	matched int  // bytes of the current line
	differs bool // the current line is another
}

func (f *lineFinder) search(text []byte, start string) {
	for len(text) > 0 {
		switch {
		case f.differs:
			_, rest, ended := bytes.Cut(text, []byte("\n"))
			text, f.matched, f.differs = rest, 0, !ended
		case unicode.ToLower(rune(text[0])) != rune(start[f.matched]):
			f.differs = true
		case f.matched == len(start)-1:
			f.found.Store(true)
			f.differs = true
		default:
			text, f.matched = text[1:], f.matched+1
		}
	}
}
