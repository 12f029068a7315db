package sim

import (
	"bytes"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// unsavedSeeds have, among their sockets' messages, those that are never saved: ephemeral and large ones.
const unsavedSeeds = 1 << 42

// The notes that TestUnsavedMessages must reach.
const (
	gotEphemeral = "sim: a visitor got an ephemeral message"
	gotLarge     = "sim: a visitor got a large message"
	heardLarge   = "sim: a visitor's large message was handled"
	lostLarge    = "sim: a visitor lost a large message with its generation"
)

// unsaved is what the checker knows of those.
type unsaved struct {
	on         bool
	ephemeral  []*ephemeral
	largeLeft  int // they are slow to simulate
	lastOfCall int // in ephemeral: where the running hook's begin
}

// ephemeral is one message. Its place is after a deed, and before the next.
type ephemeral struct {
	audience   deed // only its kind and connection
	after      *deed
	generation uint64
	failed     bool // its handler did
}

// cursorBytes is the size of a client's message whose hook is only ephemeral. It leaves no deed.
const cursorBytes = 1

// whisper may have a handler send an ephemeral message.
func (h *host) whisper(c *hosting.Call, open []string) {
	if w := h.w; w.unsaved.on && w.oneIn(2) {
		h.sendEphemeral(c, deed{kind: pick(w, sent, broadcast), connection: pick(w, open...)})
	}
}

func (h *host) sendEphemeral(c *hosting.Call, audience deed) {
	own := &h.w.unsaved
	last, _ := c.Get(deedKey) // the actor has a connection, and so a deed
	data := order.AppendUint32(nil, uint32(len(own.ephemeral)))
	own.ephemeral = append(own.ephemeral, &ephemeral{audience: audience, generation: c.Request.Generation, after: h.w.deeds[order.Uint32(last)]})
	if audience.kind == sent {
		c.SendEphemeral(audience.connection, data, false)
	} else {
		c.BroadcastEphemeral(data, false, []string{audience.connection})
	}
}

// noteFailed marks the messages of a hook that is about to fail.
func (u *unsaved) noteFailed() {
	for _, e := range u.ephemeral[u.lastOfCall:] {
		e.failed = true
	}
}

// Offer implements sockets.Client. It requires that the message shows nothing unsaved, and is in its place among the others.
func (v *visitor) Offer(post *wire.Post) {
	w := v.node.w
	e := w.unsaved.ephemeral[order.Uint32(post.Data)]
	w.note(gotEphemeral)
	if e.failed || !e.after.saved {
		w.failf("ephemeral before it was saved: %s gets one after %+v", v.name, e.after)
	}
	if !e.audience.concerns(v.connection) {
		w.failf("misdelivered: %s gets an ephemeral message for %+v", v.name, e.audience)
	}
	d, lacks := e.after, false
	for ; d != nil && !v.reached(d); d = d.before {
		lacks = lacks || d.concerns(v.connection)
	}
	if d != nil && lacks {
		w.failf("ephemeral too early: %s gets one after %+v, and not all before it", v.name, e.after)
	}
	if d == nil && v.last == nil && v.acceptance.generation == e.generation {
		w.failf("ephemeral from before: %s gets one that was sent before it was accepted", v.name)
	}
	if d == nil && v.last != nil {
		w.failf("ephemeral too late: %s gets one after %+v, and has had %+v", v.name, e.after, v.last)
	}
}

// Hold implements sockets.Client.
func (v *visitor) Hold(*wire.Post) func() {
	if w := v.node.w; w.turmoil && w.oneIn(50) {
		return nil
	}
	v.holds++
	return func() { v.holds-- }
}

// enlarge may make a message of four bytes large. Each piece starts with those and its own number, so that any mix-up shows.
// It does not in a healed cluster, where no socket may close.
func (w *world) enlarge(number []byte) []byte {
	if w.unsaved.largeLeft == 0 || !w.turmoil || !w.oneIn(10) {
		return number
	}
	w.unsaved.largeLeft--
	return enlarged(number)
}

const lastPieceBytes = 5

func enlarged(number []byte) []byte {
	data := make([]byte, wire.MaxPost+int(order.Uint32(number)%6)*wire.PieceBytes+lastPieceBytes)
	for piece := range uint32(wire.Pieces(len(data))) {
		copy(wire.PieceOf(data, piece), append(number[:4:4], byte(piece)))
	}
	return data
}

// isPiece tells a piece of a large message from a call's result.
func isPiece(reply []byte) bool { return len(reply) == wire.PieceBytes || len(reply) == lastPieceBytes }

// inspectLarge requires that a message is whole, if it is large.
func (w *world) inspectLarge(data []byte, note string) {
	if len(data) <= wire.MaxPost {
		return
	}
	w.note(note)
	if !bytes.Equal(data, enlarged(data[:4])) {
		w.failf("torn message: number %d", order.Uint32(data))
	}
}
