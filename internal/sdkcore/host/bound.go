package host

import "berth.dev/berth/internal/wire"

// A bound socket ends with the generation that accepted it. Whatever that generation's host goes on to send is then
// after the socket's end, so it can leave no gap, even if the host dies before it has reported the send.

var inheritedReason = wire.CloseReason(wire.Errorf(wire.CodeUnavailable, "the actor has restarted, and its sockets end with it"))

// newConnection returns the entry of a connection that is being accepted.
// The entry says whether it is bound, or a deploy that drops the kind's option would let such sockets live on.
func (a *actor) newConnection() []byte {
	if a.kind.BoundSockets {
		return wire.Marshal(&wire.Connection{BoundTo: a.generation, Instance: a.sockets.instances})
	}
	return []byte{}
}

func (a *actor) inherited(entry *wire.Connection) bool {
	if entry.BoundTo == a.generation && a.sockets != nil {
		return entry.Instance < a.sockets.instances
	}
	return entry.BoundTo != 0 && entry.BoundTo < a.generation
}

// sleepEndsSockets reports whether the actor has bound sockets, or a large message under way.
func (a *actor) sleepEndsSockets() bool {
	if a.sockets != nil && len(a.sockets.large) > 0 {
		return true
	}
	if !a.kind.BoundSockets || a.sockets == nil {
		return false
	}
	_, some := a.sockets.connections.ceiling("")
	return some
}

// closeInherited closes the sockets that were bound to earlier generations or instances, ahead of all that the next sends.
// It rewrites no entry, since those of many connections would not fit in a Save. For the same reason
// one close goes to all, unless a deploy has left some sockets unbound and the others are few.
func (a *actor) closeInherited() {
	everybody := recipientsOf("", nil)
	if a.sockets == nil || a.lost || a.sockets.lateCloses[everybody] {
		return
	}
	var closes socketWrites
	unbound := false
	for id, value := range a.sockets.connections.all() {
		if !a.inherited(parseConnection(value)) {
			unbound = true
		} else if closes.size() < maxBacklog {
			closes.add(&wire.Post{To: id, Code: wire.CloseLost, Reason: inheritedReason})
		}
	}
	if len(closes.posts) == 0 {
		return
	}
	if !unbound || closes.size() >= maxBacklog {
		closes, a.sockets.lateCloses = socketWrites{}, map[string]bool{everybody: true}
		closes.add(&wire.Post{Code: wire.CloseLost, Reason: inheritedReason})
	}
	a.commitSockets(&closes)
}
