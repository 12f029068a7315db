package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	headerActorID        = "Berth-Actor-Id"
	headerAttempt        = "Berth-Attempt"
	headerDurability     = "Berth-Durability"
	headerFence          = "Berth-Fence"
	headerIdempotencyKey = "Idempotency-Key"
	headerInput          = "Berth-Input"
	headerRepeats        = "Berth-Repeats"
	headerTicket         = "Berth-Ticket"
	headerTimeout        = "Berth-Timeout-Ms"
	headerTraceParent    = "Traceparent"
	headerTraceState     = "Tracestate"

	// maxTimeoutMs is what a gateway allows by default, which leaves it room to answer within 10 s.
	maxTimeoutMs = 9500

	// maxOptions bounds a body that is Berth's and not the actor's.
	maxOptions = 4 << 10
)

func parseRequest(w http.ResponseWriter, r *http.Request, t target, op wire.Op) (*wire.Request, *wire.Error) {
	key, err := t.joinedKey()
	if err != nil {
		return nil, err
	}
	req := &wire.Request{Op: op, Key: key, Method: t.method, TimeoutFrom: int64(arrivalOf(r))}
	if err := parseHeaders(r.Header, req); err != nil {
		return nil, err
	}
	if err := parseQuery(r.URL.RawQuery, req); err != nil {
		return nil, err
	}
	if err := parseBody(w, r, req); err != nil {
		return nil, err
	}
	deductUpload(r, req)
	return req, nil
}

// conditions are headers that ask for a request to be carried out only in part, or only in some cases.
var conditions = []string{"Content-Range", "If-Match", "If-None-Match", "If-Unmodified-Since"}

// checkIgnoredHeaders refuses a header that changes what a request means, and that Berth does not obey.
// Otherwise an actor would save a gzipped body as it is, or be destroyed in spite of an If-Match.
func checkIgnoredHeaders(r *http.Request) *wire.Error {
	if r.Method == http.MethodGet || r.Method == http.MethodHead { // these have no body, and a whole answer is always right
		return nil
	}
	for _, coding := range r.Header["Content-Encoding"] {
		if coding != "" && !strings.EqualFold(coding, "identity") {
			return badRequest("Berth does not unpack a body with the Content-Encoding %.32q: send it unpacked, or without that header for the actor to unpack", coding)
		}
	}
	for _, name := range conditions {
		if r.Header[name] != nil {
			return badRequest("Berth does not obey %s; to reach only one actor ID, use %s", name, headerActorID)
		}
	}
	return nil
}

func parseHeaders(h http.Header, req *wire.Request) *wire.Error {
	// An empty header is most likely an unset variable, and must not pass for none.
	for _, name := range []string{headerActorID, headerAttempt, headerFence, headerIdempotencyKey, headerTicket, headerTimeout} {
		if values := h[name]; len(values) > 1 || len(values) == 1 && values[0] == "" {
			return badRequest("%s is empty or given twice", name)
		}
	}
	if h[headerTicket] != nil && (req.Op != wire.Op_CALL || !wantsStream(h)) {
		return badRequest("%s is only for a call that streams", headerTicket)
	}
	if parent := h[headerTraceParent]; len(parent) == 1 {
		req.Trace = &wire.Trace{Parent: parent[0], State: strings.Join(h[headerTraceState], ",")}
	}
	if values := h[headerDurability]; values != nil {
		if err := parseDurability(values, req); err != nil {
			return err
		}
	}
	if values := h[headerInput]; values != nil {
		if len(values) != 1 || values[0] != "bytes" || req.Method == "" {
			return badRequest("%s is only for a call, must be bytes, and be given once", headerInput)
		}
		req.BytesInput = true
	}
	req.IdempotencyKey = h.Get(headerIdempotencyKey)
	req.KeepReceipt = req.IdempotencyKey != ""
	if values := h[headerRepeats]; values != nil {
		if len(values) != 1 || values[0] != "soon" || !req.KeepReceipt {
			return badRequest("%s needs %s, must be soon, and be given once", headerRepeats, headerIdempotencyKey)
		}
		// A call's key must still be kept, since no deadline covers the time that an attempt spends in a proxy or on a cut link.
		req.KeepReceipt, req.BriefReply = req.Op == wire.Op_CALL, req.Op == wire.Op_CALL || req.Op == wire.Op_MOVE
	}
	if text := h.Get(headerTimeout); text != "" {
		ms, err := strconv.ParseUint(text, 10, 32)
		if err != nil || ms == 0 {
			return badRequest("%s is a number of milliseconds, from 1", headerTimeout)
		}
		req.TimeoutMs = min(uint32(ms), maxTimeoutMs)
	}

	switch id := h.Get(headerActorID); {
	case id == "" || req.Op == wire.Op_LOOKUP: // a lookup asks about the key
	case req.Op == wire.Op_GET_OR_CREATE:
		return badRequest("a request pinned with %s never creates", headerActorID)
	case !wire.ValidID(id):
		return badRequest("%s is not an actor's ID", headerActorID)
	default:
		req.Id = id
	}
	return parseAttempt(h, req)
}

// parseDurability refuses what it does not know, since a misspelt value would quietly weaken the request.
func parseDurability(values []string, req *wire.Request) *wire.Error {
	req.Replicated = strings.EqualFold(values[0], wire.DurabilityReplicated)
	switch {
	case len(values) > 1 || !req.Replicated && !strings.EqualFold(values[0], wire.DurabilityLocal):
		return badRequest("%s must be local or replicated, and be given once", headerDurability)
	case req.Replicated && req.Method == "": // the gateway would refuse a stream, but never sees a WebSocket's request
		return badRequest("only a call can ask to be replicated")
	}
	return nil
}

// parseAttempt reads the headers of a caller that may repeat a call while an earlier try is still on its way.
func parseAttempt(h http.Header, req *wire.Request) *wire.Error {
	attempt, fence := h.Get(headerAttempt), h.Get(headerFence)
	switch {
	case attempt == "" && fence == "":
		return nil
	case attempt != "first" && attempt != "repeat":
		return badRequest("%s must be first or repeat", headerAttempt)
	case req.Op != wire.Op_CALL || req.Id == "" || req.IdempotencyKey == "":
		return badRequest("%s is only for a call that has %s and %s", headerAttempt, headerActorID, headerIdempotencyKey)
	}
	req.FailsOver, req.Repeat = true, attempt == "repeat"
	if fence != "" {
		var err error
		if req.Fence, err = strconv.ParseUint(fence, 10, 64); err != nil {
			return badRequest("%s is the fence that came with an error", headerFence)
		}
	}
	return nil
}

// splitQuery takes a semicolon as text. RFC 3986 allows one in a query, and url.ParseQuery refuses it.
func splitQuery(raw string) (url.Values, error) {
	return url.ParseQuery(strings.ReplaceAll(raw, ";", "%3B"))
}

// parseQuery refuses parameters that it does not know, since a misspelt one would quietly weaken the request.
func parseQuery(raw string, req *wire.Request) *wire.Error {
	if raw == "" {
		return nil
	}
	query, err := splitQuery(raw)
	if err != nil {
		return badRequest("the query is malformed: %v", err)
	}
	op := req.Op
	for _, name := range slices.Sorted(maps.Keys(query)) {
		values := query[name]
		yes, notBool := strconv.ParseBool(values[0])
		switch {
		case len(values) > 1:
			return badRequest("the parameter %.64q is given twice", name)
		case op == wire.Op_CALL && name == "home":
			req.Home = values[0]
			continue
		case op == wire.Op_CALL && name == "create":
			req.NoCreate = !yes
		case op == wire.Op_LOOKUP && name == "consistent":
			if yes {
				// This answer is never out of date. It is off by default because it may ask other datacenters, where a routine lookup asks none.
				// Use it when a destroy or move a moment ago must show. How often a routine answer is stale was not measured (journal/bench.md).
				req.Op = wire.Op_LOOKUP_AUTHORITATIVE
			}
		default:
			return badRequest("this request takes no parameter %.64q", name)
		}
		if notBool != nil {
			return badRequest("the parameter %q must be true or false", name)
		}
	}
	return nil
}

func parseBody(w http.ResponseWriter, r *http.Request, req *wire.Request) (err *wire.Error) {
	switch req.Op {
	case wire.Op_CALL:
		req.Body, err = readBody(w, r, wire.MaxBody)
		return err
	case wire.Op_GET_OR_CREATE:
		var options struct {
			Home      string  `json:"home"`
			Tombstone *uint64 `json:"tombstone,string"`
		}
		if err := readOptions(w, r, &options); err != nil {
			return err
		}
		if req.Home = options.Home; options.Tombstone != nil {
			req.FailsOver, req.Tombstone = true, *options.Tombstone
		}
		return nil
	case wire.Op_MOVE:
		var options struct {
			Home string `json:"home"`
		}
		if err := readOptions(w, r, &options); err != nil {
			return err
		}
		if req.Home = options.Home; req.Home == "" {
			return badRequest(`a move needs a body such as {"home": "eu-west"}`)
		}
		return nil
	default:
		return readOptions(w, r, &struct{}{})
	}
}

// readOptions decodes a body that is either empty or one JSON object with only known fields.
func readOptions(w http.ResponseWriter, r *http.Request, options any) *wire.Error {
	return readObject(w, r, options, maxOptions)
}

func readObject(w http.ResponseWriter, r *http.Request, options any, maxBytes int64) *wire.Error {
	body, failure := readBody(w, r, maxBytes)
	if body = bytes.TrimSpace(body); failure != nil || len(body) == 0 {
		return failure
	}
	if body[0] != '{' {
		return badRequest("the body must be a JSON object")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(options); err != nil {
		return badRequest("the body cannot be read: %v", err)
	}
	if decoder.InputOffset() < int64(len(body)) {
		return badRequest("the body goes on after its JSON object")
	}
	return nil
}

func readBody(w http.ResponseWriter, r *http.Request, maxBytes int64) (body []byte, _ *wire.Error) {
	var err error
	switch m := meterOf(r); {
	case r.ContentLength == 0:
	case r.ContentLength > maxBytes:
		err = &http.MaxBytesError{Limit: maxBytes}
	case r.ContentLength > 0 && r.ContentLength <= limit.Small:
		body = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, body)
		m.used(len(body))
	default:
		expected, reserved := maxBytes, 0
		if r.ContentLength > 0 {
			expected = r.ContentLength
		}
		body, reserved, err = readPayload(m, http.MaxBytesReader(w, r.Body, maxBytes), int(expected))
		m.account().Release(reserved) // from here on a gateway counts it
	}
	if err == nil {
		return body, nil
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, wire.Errorf(wire.CodeTooLarge, "the body exceeds %d bytes", maxBytes)
	}
	if errors.Is(err, errNoRoom) {
		return nil, wire.Errorf(wire.CodeOverloaded, "%v", err)
	}
	if c := connOf(r); c != nil && c.cut.Load() != nil {
		return nil, c.cut.Load()
	}
	return nil, badRequest("the body cannot be read: %v", err)
}

func badRequest(format string, args ...any) *wire.Error {
	return wire.Errorf(wire.CodeBadRequest, format, args...)
}
