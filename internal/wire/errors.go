package wire

import "fmt"

// The request itself is at fault. Repeating it changes nothing.
const (
	CodeBadRequest       = "bad_request"
	CodeTooLarge         = "too_large"
	CodeUnknownNamespace = "unknown_namespace"
	CodeUnknownName      = "unknown_actor_name"
	CodeUnknownMethod    = "unknown_method"
	CodeUnknownHome      = "unknown_home"
	CodeNotFound         = "not_found"
	CodeNotUpgraded      = "not_upgraded"    // it needs a later version of the cluster, or a later release on some node
	CodeStillHeard       = "still_heard"     // the datacenter cannot be declared lost
	CodeUnauthenticated  = "unauthenticated" // there is no token, or it is bad, expired or withdrawn
	CodeForbidden        = "forbidden"       // the token does not allow it, or the web page is foreign
	CodeConflict         = "conflict"        // somebody else has made or changed the namespace
	CodeKeyReused        = "idempotency_key_reused"
)

// An operator has stopped the caller. Repeating the request changes nothing until the operator undoes that.
const (
	CodeSuspended = "namespace_suspended"
	CodeRevoked   = "subject_revoked"
)

// The call reached its actor and failed there. It saved nothing.
const (
	CodeActorError   = "actor_error"
	CodeActorPanic   = "actor_panic"
	CodeActorTimeout = "actor_timeout"
	CodeStateLost    = "state_lost"
)

// CodeQuotaExceeded refuses a request that would make a namespace or an actor grow past a quota. It saved nothing.
const CodeQuotaExceeded = "quota_exceeded"

// Of streams, and of calls between actors.
const (
	CodeStreamBroken = "stream_broken" // retryable, but only by the caller, who then gets the parts of a new run
	CodePartsLost    = "parts_lost"    // the call succeeded earlier, and its parts are not kept
	CodeCallCycle    = "call_cycle"    // the actor is waiting for this very call
)

// The request may succeed if it is repeated.
const (
	CodeStaleActor  = "stale_actor" // the pinned ID is dead: resolve the key again, and drop the pin
	CodeUnavailable = "unavailable"
	CodeNoMajority  = "no_majority"
	CodeNoHost      = "no_host"
	CodeOverloaded  = "overloaded"
	CodeTimeout     = "timeout"
	CodeHeld        = "held_for_restore"
	CodeDiskFull    = "disk_full" // see Space
	// The call asked for its state to be in two datacenters, and that could not be shown. Its write may be saved at home.
	CodeNotReplicated = "not_replicated"
)

// Berth's own processes act on these. Users see only confirm_actor, and only over HTTP, if they ask for it.
const (
	CodeStaleRoute   = "stale_route"   // that generation does not run here, or that binding was replaced
	CodeConfirmActor = "confirm_actor" // see Request.FailsOver
	CodeSuperseded   = "superseded"    // another process answers at the address of the node that dials
	CodeDisplaced    = "displaced"     // a neighbour has had a link with another process of the node that dials
)

// Errorf makes the error of a request that did not take effect and never will.
func Errorf(code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// Retryable reports whether repeating the request may succeed.
func (e *Error) Retryable() bool {
	switch e.GetCode() {
	case CodeStaleActor, CodeUnavailable, CodeNoMajority, CodeNoHost, CodeOverloaded, CodeTimeout, CodeHeld, CodeDiskFull,
		CodeStaleRoute, CodeConfirmActor, CodeStreamBroken, CodeNotReplicated:
		return true
	}
	return false
}

// NoNewerHost is the error of an actor that has run on a higher version than a datacenter has.
func NoNewerHost(datacenter, kind string, version uint64) *Error {
	return Errorf(CodeNoHost, "the actor has run on version %d of %s, and no host in %s is of that version or higher; "+
		"to roll back, start the older program under a higher version", version, kind, datacenter)
}

// Blocked reports whether an error's code means that an operator has stopped the caller.
func Blocked(code string) bool { return code == CodeSuspended || code == CodeRevoked }

// Suspended is the error of a request that a namespace's suspension stops.
func Suspended(namespace string) *Error {
	return Errorf(CodeSuspended, "an operator has suspended the namespace %s", namespace)
}

// UnknownDatacenter is the final refusal of a name. It needs a DenialLease.
func UnknownDatacenter(name string) *Error {
	return Errorf(CodeUnknownHome, "there is no datacenter named %.64q", name)
}

// UnheardDatacenter is the refusal of a name that may have been added without the node's knowing.
func UnheardDatacenter(name string) *Error {
	return Errorf(CodeUnavailable, "this node knows no datacenter named %.64q, but has not heard from most voters lately", name)
}

// StillMoving starts the detail of the error of a move that outlasts its request, and goes on.
const StillMoving = "the actor is still being copied, and serves meanwhile"
