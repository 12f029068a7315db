package sim

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The checker of P8. It trusts nothing of Berth's numbering: the actor notes each thing that it does about a socket
// as a deed, which names the one before, and keeps the last in its own state. So the disks say which deeds are
// true and in what order, and each client must see exactly those that are meant for it.

// deedKey holds the number of the actor's last deed.
const deedKey = "deed"

type deedKind uint8

const (
	accepted deedKind = iota
	heard
	buried // its close hook ran
	sent
	broadcast
	dismissed
)

type deed struct {
	kind       deedKind
	connection string // of a broadcast: the exception
	number     uint32 // of the message that was heard
	before     *deed
	saved      bool

	host       *host
	key, id    string
	generation uint64
	library    *library // of the instance that did it, if sockets are bound
	queued     *queued  // that did it, if any
}

// concerns reports whether a deed must be seen on a connection that was accepted before it.
func (d *deed) concerns(connection string) bool {
	return d.kind >= sent && (d.kind == broadcast) != (d.connection == connection)
}

// noteDeed adds a deed to the actor's, and returns its number.
func (h *host) noteDeed(c *hosting.Call, d deed) []byte {
	w := h.w
	if last, ok := c.Get(deedKey); ok {
		d.before = w.deeds[order.Uint32(last)]
	}
	d.host, d.key, d.id, d.generation = h, c.Request.Key, c.Request.Id, c.Request.Generation
	d.library = h.libraryOf(c)
	number := order.AppendUint32(nil, uint32(len(w.deeds)))
	w.deeds = append(w.deeds, &d)
	c.Put(deedKey, number)
	return number
}

// The codes with which a client, and an actor, close a socket.
const farewell, dismissal = 1000, 4000

// diceFailure starts the error of a hook that fails on purpose. The number of its message follows.
const diceFailure = "the dice failed message "

// runSocketHook runs one of the counter's hooks.
func (h *host) runSocketHook(c *hosting.Call, shard *hosting.Shard) {
	h.w.unsaved.lastOfCall = len(h.w.unsaved.ephemeral)
	err := h.handleSocket(c)
	if err != nil {
		h.w.unsaved.noteFailed()
	}
	takes := h.w.spread(5 * time.Millisecond)
	if c.Event().Kind >= wire.SocketEvent_CLOSE {
		takes += h.w.plan.closeHookDelay
	}
	h.after(takes, func() { h.finish(shard, c, nil, err) })
}

// keepsConnection reports whether the disk of a live actor's home has a connection.
func (w *world) keepsConnection(k *key, connection string) bool {
	b := w.latest[k.name]
	entry := fmt.Appendf(nil, "%c%s%s%c%s", lead.States, b.Id, lead.Number(b.Generation), wire.ConnectionPrefix, connection)
	_, kept := w.datacenters[b.Home].groups[k.shard].data.Get(entry)
	return kept
}

// handleSocket is the counter's hooks.
func (h *host) handleSocket(c *hosting.Call) *wire.Error {
	w, event := h.w, c.Event()
	id := event.Connection
	if attached := string(c.Attachment(id)); event.Kind != wire.SocketEvent_CONNECT && attached != id {
		w.failf("lost attachment: %s has %q", id, attached)
	}
	switch event.Kind {
	case wire.SocketEvent_CONNECT:
		number, _ := strconv.Atoi(event.Query)
		w.visitors[number].connection = id
		h.noteDeed(c, deed{kind: accepted, connection: id})
		c.Attach(id, []byte(id))
	case wire.SocketEvent_MESSAGE:
		if len(event.Data) == cursorBytes {
			h.sendEphemeral(c, deed{kind: broadcast, connection: id})
			return nil
		}
		w.inspectLarge(event.Data, heardLarge)
		h.noteDeed(c, deed{kind: heard, connection: id, number: order.Uint32(event.Data)})
	default:
		w.inspectParting(event)
		h.noteDeed(c, deed{kind: buried, connection: id})
		h.speak(c)
		return nil
	}
	if h.speak(c); w.turmoil && w.oneIn(60) {
		return wire.Errorf(wire.CodeActorError, "%s%d", diceFailure, event.Number)
	}
	return nil
}

// promisedBurst is a little under the 64 MiB that an outbox keeps for sockets that are behind. Beyond that it rightly closes them.
const promisedBurst = 63 << 20

// speak has any handler say a few things.
func (h *host) speak(c *hosting.Call) {
	w := h.w
	var open []string
	for id, ok := c.SeekConnection(""); ok; id, ok = c.SeekConnection(id + "\x00") {
		open = append(open, id)
	}
	if len(open) == 0 {
		return
	}
	padding := make([]byte, pick(w, 0, 0, w.plan.postBytes))
	if w.calmPosts != nil {
		if w.calmPosts[c.Request.Id] += len(padding); w.calmPosts[c.Request.Id] > promisedBurst {
			padding = nil
		}
	}
	h.whisper(c, open)
	if w.oneIn(2) {
		to := pick(w, open...)
		c.Send(to, w.enlarge(h.noteDeed(c, deed{kind: sent, connection: to})), false)
	}
	h.whisper(c, open)
	if except := pick(w, "", "", pick(w, open...)); !w.turmoil || !w.oneIn(4) {
		data := append(h.noteDeed(c, deed{kind: broadcast, connection: except}), padding...)
		if len(padding) == 0 {
			data = w.enlarge(data)
		}
		c.Broadcast(data, false, []string{except})
	}
	h.whisper(c, open)
	if w.turmoil && w.oneIn(60) {
		to := pick(w, open...)
		c.Disconnect(to, dismissal, hex.EncodeToString(h.noteDeed(c, deed{kind: dismissed, connection: to})))
	}
}

// inspectDeeds requires that deeds first commit while their generation is current,
// and that a connection's are its acceptance, its messages in order, and its close.
func (w *world) inspectDeeds(key, value []byte) {
	name := key[wire.IDLength+8:]
	if len(name) > 1 && name[0] == wire.ConnectionPrefix {
		w.noteFailure(string(name[1:]), value)
	}
	if string(name) != "u"+deedKey {
		return
	}
	for d := w.deeds[order.Uint32(value)]; d != nil && !d.saved; d = d.before {
		d.saved = true
		if d.queued != nil {
			defer d.queued.inspectEffect() // once those before it are marked
		}
		w.inspectGeneration(d.host, d.key, d.id, d.generation)
		if d.kind > buried {
			continue
		}
		if v := w.visitorOf(d.connection); d.kind == heard && v != nil && v.toldOfFailure {
			w.failf("saved after 1011: message %d of %s", d.number, v.name)
		}
		last := d.before
		for last != nil && (last.kind > buried || last.connection != d.connection) {
			last = last.before
		}
		if (last == nil) != (d.kind == accepted) || last != nil && last.kind == buried || d.kind == heard && d.number != last.number+1 {
			w.failf("out of order: %s saves %+v after %+v", d.id, d, last)
		}
	}
}

func (w *world) visitorOf(connection string) *visitor {
	for _, v := range w.visitors {
		if v.connection == connection {
			return v
		}
	}
	return nil
}

// noteFailure records that a connection's entry was committed with the failure of a message.
func (w *world) noteFailure(connection string, value []byte) {
	var entry wire.Connection
	if v := w.visitorOf(connection); v != nil && entry.UnmarshalVT(value) == nil && entry.Failure != "" {
		v.failedAt = v.numbers[entry.Received]
	}
}

// inspectFailure requires of a close with 1011 that the message which it blames was not saved.
// From then on, inspectDeeds requires that no message of the connection is.
func (v *visitor) inspectFailure(reason string) {
	v.toldOfFailure = true
	_, blamed, _ := strings.Cut(reason, diceFailure)
	number, err := strconv.ParseUint(blamed, 10, 32)
	if err == nil && v.did(heard, v.numbers[number-1]) {
		v.node.w.failf("saved before 1011: message %d of %s", number, v.name)
	}
}

// inspectParting requires that a client's own close comes after all that it said.
func (w *world) inspectParting(event *wire.SocketEvent) {
	for _, v := range w.visitors {
		if v.connection == event.Connection && event.Code == farewell && v.said > 0 && !v.did(heard, v.said) && !v.did(dismissed, 0) {
			w.failf("lost message: %s is closed before its last", v.name)
		}
	}
}

// did reports whether the actor has saved a deed of a client's connection.
func (v *visitor) did(kind deedKind, number uint32) bool {
	for _, d := range slices.Backward(v.node.w.deeds) {
		if d.saved && d.kind == kind && d.number == number && d.connection == v.connection {
			return true
		}
	}
	return false
}

// inspectDelivery requires that a message or a dismissal has been saved, and is the next that is meant for its client.
func (v *visitor) inspectDelivery(number []byte) {
	w, d := v.node.w, v.node.w.deeds[order.Uint32(number)]
	if !d.saved {
		w.failf("delivered before it was saved: %s gets %+v", v.name, d)
	}
	w.requireDeedCopied(d, number)
	v.inspectInstance(d.library)
	var between []*deed
	start := d.before
	for ; start != nil && !v.reached(start); start = start.before {
		between = append(between, start)
	}
	if start == nil {
		w.failf("repeated or out of order: %s gets %+v, which does not follow what it had", v.name, d)
	}
	if slices.ContainsFunc(between, func(d *deed) bool { return d.concerns(v.connection) }) {
		w.failf("silent gap: %s gets %+v, and not all before it", v.name, d)
	}
	if !d.concerns(v.connection) {
		w.failf("misdelivered: %s gets %+v", v.name, d)
	}
	v.last = d
}

// reached reports whether a deed is the last that a client has had, or else its acceptance.
func (v *visitor) reached(d *deed) bool {
	return d == v.last || v.last == nil && d.kind == accepted && d.connection == v.connection
}
