package httpapi

import (
	"bytes"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"
)

// maxPlainHead bounds the line and headers of a plain request.
const maxPlainHead = 4 << 10

var endOfHead = []byte("\r\n\r\n")

// head is the line and headers of a plain request: one in HTTP/1.1 whose length no parser could read in two ways.
type head struct {
	method, target, host string
	bodyLength           int64
	header               http.Header // without Host, as in an http.Request
	values               []string    // the storage of the header's values
}

// parse takes text that ends with an empty line, and reports whether it is the head of a plain request.
// It accepts far less than net/http does, and never anything that net/http would read differently: see FuzzPlainHeads.
func (h *head) parse(text string) bool {
	h.reset()
	line, rest, _ := strings.Cut(text, "\r\n")
	line, isHTTP11 := strings.CutSuffix(line, " HTTP/1.1")
	h.method, h.target, _ = strings.Cut(line, " ")
	if !isHTTP11 || !nameBytes.spell(h.method) || !targetBytes.spell(h.target) || h.target[0] != '/' {
		return false
	}
	for rest != "\r\n" {
		line, rest, _ = strings.Cut(rest, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		value = strings.Trim(value, " ")
		if !hasColon || !nameBytes.spell(name) || !valueBytes.spell(value) {
			return false
		}
		added := h.add(textproto.CanonicalMIMEHeaderKey(name), value)
		if !added {
			return false
		}
	}
	return h.host != ""
}

func (h *head) reset() {
	clear(h.header)
	clear(h.values)
	*h = head{header: h.header, values: h.values[:0]}
	if h.header == nil {
		h.header = http.Header{}
	}
}

// add reports whether a plain request may have this header too.
func (h *head) add(name, value string) bool {
	switch name {
	case "Transfer-Encoding", "Upgrade", "Trailer":
		return false
	case "Host":
		first := h.host == ""
		h.host = value
		return first && hostBytes.spell(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 31)
		if err != nil || h.header[name] != nil {
			return false
		}
		h.bodyLength = int64(length)
	}
	if earlier := h.header[name]; earlier != nil {
		h.header[name] = append(earlier, value)
		return true
	}
	h.values = append(h.values, value)
	end := len(h.values)
	h.header[name] = h.values[end-1 : end : end]
	return true
}

// alphabet is a set of bytes.
type alphabet [256]bool

const alphanumerics = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"

var (
	nameBytes   = newAlphabet(alphanumerics + "-_")
	hostBytes   = newAlphabet(alphanumerics + "-_.:[]")
	targetBytes = newAlphabet(alphanumerics + "-._~!$&'()*+,;=:@/?%")
	valueBytes  = newAlphabet(alphanumerics + " !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~")
)

func newAlphabet(members string) *alphabet {
	a := new(alphabet)
	for i := range len(members) {
		a[members[i]] = true
	}
	return a
}

// spell reports whether s is one or more of the alphabet's bytes.
func (a *alphabet) spell(s string) bool {
	for i := range len(s) {
		if !a[s[i]] {
			return false
		}
	}
	return s != ""
}

// framing follows the bytes that a connection gives to net/http, to know when that holds no part of any request.
// Only then may the connection take the next request for itself. Otherwise it could take part of a body for one.
type framing struct {
	lost       bool   // for good, since a request was not plain
	partial    []byte // of a head
	bodyLeft   int64
	unanswered int
	posted     bool // the last was a POST, after which alone net/http skips the empty line that some callers put after a body
}

// between reports whether net/http has answered all that it was given, and waits for another request.
func (f *framing) between() bool {
	return !f.lost && f.posted && f.unanswered == 0 && f.bodyLeft == 0 && len(f.partial) == 0
}

// idle notes that net/http has finished with a request.
func (f *framing) idle() { f.unanswered-- }

func (f *framing) gave(text []byte) {
	for len(text) > 0 && !f.lost {
		if f.bodyLeft > 0 {
			skipped := min(f.bodyLeft, int64(len(text)))
			f.bodyLeft -= skipped
			text = text[skipped:]
		} else {
			text = f.gaveHead(text)
		}
	}
}

// gaveHead takes bytes of a head, and returns those that follow its end.
func (f *framing) gaveHead(text []byte) (rest []byte) {
	before := len(f.partial)
	f.partial = append(f.partial, text[:min(len(text), maxPlainHead-before)]...)
	searched := max(0, before-len(endOfHead)) // searching it again would be quadratic in a head that trickles in
	at := bytes.Index(f.partial[searched:], endOfHead)
	if at < 0 {
		if len(f.partial) == maxPlainHead {
			f.lost, f.partial = true, nil
		}
		return nil
	}
	end := searched + at + len(endOfHead)
	var h head
	plain := h.parse(string(f.partial[:end]))
	f.lost, f.partial, f.bodyLeft = !plain, nil, h.bodyLength
	f.unanswered++
	f.posted = h.method == http.MethodPost
	return text[end-before:]
}
