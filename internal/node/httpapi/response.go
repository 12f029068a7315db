package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"

	"berth.dev/berth/internal/wire"
)

// Errors that only HTTP has.
const (
	codeUnknownRoute     = "unknown_route"
	codeMethodNotAllowed = "method_not_allowed"
	codeUpgradeRequired  = "upgrade_required"
)

var statuses = map[string]int{
	codeUnknownRoute:          http.StatusNotFound,
	codeMethodNotAllowed:      http.StatusMethodNotAllowed,
	codeUpgradeRequired:       http.StatusUpgradeRequired,
	wire.CodeUnauthenticated:  http.StatusUnauthorized,
	wire.CodeForbidden:        http.StatusForbidden,
	wire.CodeSuspended:        http.StatusForbidden,
	wire.CodeRevoked:          http.StatusForbidden,
	wire.CodeConflict:         http.StatusConflict,
	wire.CodeQuotaExceeded:    http.StatusForbidden,
	wire.CodeKeyReused:        http.StatusConflict,
	wire.CodeNotUpgraded:      http.StatusConflict,
	wire.CodeStillHeard:       http.StatusConflict,
	wire.CodeBadRequest:       http.StatusBadRequest,
	wire.CodeTooLarge:         http.StatusRequestEntityTooLarge,
	wire.CodeUnknownNamespace: http.StatusNotFound,
	wire.CodeUnknownName:      http.StatusNotFound,
	wire.CodeUnknownMethod:    http.StatusNotFound,
	wire.CodeUnknownHome:      http.StatusBadRequest,
	wire.CodeNotFound:         http.StatusNotFound,
	wire.CodeActorError:       http.StatusUnprocessableEntity,
	wire.CodeActorPanic:       http.StatusInternalServerError,
	wire.CodeActorTimeout:     http.StatusGatewayTimeout,
	wire.CodeStateLost:        http.StatusGone,
	wire.CodeStreamBroken:     http.StatusServiceUnavailable,
	wire.CodeTaskFailed:       http.StatusInternalServerError,
	wire.CodeTaskCancelled:    http.StatusConflict,
	wire.CodePartsLost:        http.StatusConflict,
	wire.CodeStaleActor:       http.StatusConflict,
	wire.CodeConfirmActor:     http.StatusConflict,
	wire.CodeUnavailable:      http.StatusServiceUnavailable,
	wire.CodeNoMajority:       http.StatusServiceUnavailable,
	wire.CodeNoHost:           http.StatusServiceUnavailable,
	wire.CodeHeld:             http.StatusServiceUnavailable,
	wire.CodeNotReplicated:    http.StatusServiceUnavailable,
	wire.CodeDiskFull:         http.StatusInsufficientStorage,
	wire.CodeOverloaded:       http.StatusTooManyRequests,
	wire.CodeTimeout:          http.StatusGatewayTimeout,
}

// problem is RFC 9457's object, with Berth's additions.
type problem struct {
	Type      string `json:"type"`
	Title     string `json:"title"`
	Status    int    `json:"status"`
	Detail    string `json:"detail"`
	Code      string `json:"code"`
	Retryable bool   `json:"retryable"`
	Executed  string `json:"executed"`
	CutOff    bool   `json:"cut_off,omitempty"`
	Fence     uint64 `json:"fence,omitempty,string"`
	EndsDoubt bool   `json:"ends_doubt,omitempty"`
	Tombstone uint64 `json:"tombstone,omitempty,string"`
	// StreamOpened tells a client that a retry would be a second run of a stream's handler.
	StreamOpened bool `json:"stream_opened,omitempty"`
}

// actor is the answer to everything but a call.
type actor struct {
	ID   string `json:"id"`
	Home string `json:"home,omitempty"`
}

// setActorHeaders says who answered.
func setActorHeaders(w http.ResponseWriter, reply *wire.Reply) {
	setHeader(w, headerActorID, reply.Id)
	setHeader(w, "Berth-Home", reply.Home)
	setHeader(w, "Berth-Host", reply.Host)
	if reply.Generation != 0 {
		setHeader(w, "Berth-Generation", strconv.FormatUint(reply.Generation, 10))
	}
}

func respond(w http.ResponseWriter, op wire.Op, reply *wire.Reply) {
	setActorHeaders(w, reply)
	if op == wire.Op_CALL {
		setServerTiming(w, reply.Timing)
	}
	if op == wire.Op_CALL && (reply.Error == nil || reply.Replicated) {
		setHeader(w, headerDurability, reply.Durability())
	}
	switch {
	case reply.Error.GetCode() == wire.CodeConfirmActor:
		p := problemOf(reply.Error)
		p.Tombstone = reply.Binding.GetVersion()
		refuseWith(w, p)
	case reply.Error != nil:
		refuse(w, reply.Error)
	case op == wire.Op_CALL && looksLikeJSON(reply.Body):
		write(w, http.StatusOK, "application/json", reply.Body)
	case op == wire.Op_CALL:
		write(w, http.StatusOK, "application/octet-stream", reply.Body)
	case op == wire.Op_TICKET:
		write(w, http.StatusOK, "application/json", marshal(map[string]string{"ticket": ticketText.EncodeToString(reply.Body)}))
	case op == wire.Op_DESTROY:
		write(w, http.StatusOK, "application/json", marshal(actor{ID: reply.Id}))
	case op == wire.Op_GET_OR_CREATE && reply.Created:
		write(w, http.StatusCreated, "application/json", marshal(actor{reply.Id, reply.Home}))
	default:
		write(w, http.StatusOK, "application/json", marshal(actor{reply.Id, reply.Home}))
	}
}

func refuse(w http.ResponseWriter, err *wire.Error) { refuseWith(w, problemOf(err)) }

func refuseWith(w http.ResponseWriter, p problem) {
	switch p.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		setHeader(w, "Retry-After", "1")
	case http.StatusUnauthorized:
		setHeader(w, "Www-Authenticate", "Bearer")
	}
	write(w, p.Status, "application/problem+json", marshal(p))
}

func problemOf(err *wire.Error) problem {
	status := cmp.Or(statuses[err.Code], http.StatusInternalServerError)
	executed := "no"
	if err.Maybe {
		executed = "maybe"
	}
	return problem{
		Type:      "about:blank",
		Title:     http.StatusText(status),
		Status:    status,
		Detail:    err.Detail,
		Code:      err.Code,
		Retryable: err.Retryable(),
		Executed:  executed,
		CutOff:    err.CutOff,
		Fence:     err.Fence,
		EndsDoubt: err.EndsDoubt,
	}
}

func refuseMethod(w http.ResponseWriter, r *http.Request, allowed string) {
	setHeader(w, "Allow", allowed)
	refuse(w, wire.Errorf(codeMethodNotAllowed, "this route takes %s, not %.16s", allowed, r.Method))
}

// setHeader takes a name in canonical form, and skips an empty value. No name may be set twice.
func setHeader(w http.ResponseWriter, name, value string) {
	if logged, ok := w.(*statusWriter); ok {
		w = logged.ResponseWriter
	}
	switch direct, _ := w.(*directCall); {
	case value == "":
	case direct != nil:
		direct.addHeader(name, value)
	default:
		w.Header()[name] = []string{value}
	}
}

func write(w http.ResponseWriter, status int, contentType string, body []byte) {
	setHeader(w, "Content-Type", contentType)
	setHeader(w, "Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // a failed write means that the caller has gone
}

func marshal(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // ours hold nothing that JSON cannot
	}
	return append(text, '\n')
}

// looksLikeJSON judges a long body by its ends, since parsing it would cost more than the call did.
func looksLikeJSON(body []byte) bool {
	if body = bytes.TrimSpace(body); len(body) <= 64 {
		return json.Valid(body)
	}
	first, last := body[0], body[len(body)-1]
	return first == '{' && last == '}' || first == '[' && last == ']' || first == '"' && last == '"'
}
