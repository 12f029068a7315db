package gateway

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

const nameRule = "1 to 64 letters, digits, dots, dashes or underscores"

// validate checks all that can be checked without asking anyone, and returns the datacenter that the request names.
func (g *Gateway) validate(m *wire.Request) (wire.DC, *wire.Error) {
	if err := g.validateKey(m.Key); err != nil && m.Op != wire.Op_DECLARE_LOST {
		return 0, err
	}
	if err := validateOp(m); err != nil {
		return 0, err
	}
	if m.Replicated {
		if err := g.validateReplicated(m); err != nil {
			return 0, err
		}
	}
	return g.namedHome(m)
}

func (g *Gateway) validateKey(full string) *wire.Error {
	switch namespace, name, key := wire.SplitKey(full); {
	case !wire.ValidName(namespace): // the node has checked that it exists
		return wire.Errorf(wire.CodeUnknownNamespace, "there is no namespace named %.64q", namespace)
	case !wire.ValidName(name):
		return badRequest("an actor name is " + nameRule)
	case !wire.ValidKey(key):
		return badRequest("a key is 1 to 1024 bytes of UTF-8")
	case wire.ShardOf(full, g.Cluster.Shards) != g.Shard:
		return badRequest("the frame names another shard than its key's")
	}
	return nil
}

func validateOp(m *wire.Request) *wire.Error {
	finds := m.Op == wire.Op_GET_OR_CREATE || m.Op == wire.Op_LOOKUP || m.Op == wire.Op_LOOKUP_AUTHORITATIVE || m.Op == wire.Op_INQUEST
	switch {
	case m.Op < wire.Op_CALL || m.Op > wire.Op_TICKET:
		return badRequest("unknown operation")
	case m.Id != "" && !wire.ValidID(m.Id):
		return badRequest("that is not an actor ID")
	case m.Id != "" && finds:
		return badRequest("only a call, destroy, reschedule or move can be pinned to an ID")
	case len(m.Method) > wire.MaxName, m.Op == wire.Op_CALL && !wire.ValidName(m.Method) && m.Method != wire.SocketMethod && !betweenHosts(m):
		return badRequest("a method is " + nameRule)
	case (m.Op == wire.Op_MOVE || m.Op == wire.Op_DECLARE_LOST) && m.Home == "":
		return badRequest("the request must name a home")
	case !wire.ValidIdempotencyKey(m.IdempotencyKey), !wire.ValidIdempotencyKey(m.Family.GetKey()):
		return badRequest("an idempotency key is at most 256 bytes of UTF-8")
	case len(m.Family.GetBodies()) > (wire.MaxChain+2)*wire.NamedBodyLength, // a step's call has no place in a chain
		len(m.Places) > (wire.MaxChain+2)*wire.PlaceLength, len(m.Work) > wire.MaxWork, len(m.Chain) > wire.MaxChain+1 || slices.ContainsFunc(m.Chain, func(id string) bool { return !wire.ValidID(id) }):
		return badRequest("that is not a chain of actors")
	case len(m.Body) > wire.MaxBody && m.Method != wire.SocketMethod: // whose body is a message and a little more
		return wire.Errorf(wire.CodeTooLarge, "a body is at most %d bytes", wire.MaxBody)
	}
	return nil
}

// betweenHosts reports whether a call is one host's word to another, which runs no handler. Only a host's request has a chain.
func betweenHosts(m *wire.Request) bool {
	return (m.Method == wire.TaskMethod || m.Method == wire.OwedMethod) && len(m.Chain) > 0
}

func badRequest(detail string) *wire.Error {
	return &wire.Error{Code: wire.CodeBadRequest, Detail: detail}
}
