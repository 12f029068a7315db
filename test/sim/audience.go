package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

// audience is a sockets.Audience of visitors, who check each message as they do one that is given to them alone.
type audience struct {
	w           *world
	subscribers []*visitor
}

// Join implements sockets.Client.
func (v *visitor) Join(others sockets.Audience) sockets.Audience {
	if v.audience, _ = others.(*audience); v.audience == nil {
		v.audience = &audience{w: v.node.w}
	}
	return v.audience
}

// Subscribe implements sockets.Client.
func (v *visitor) Subscribe() { v.audience.subscribers = append(v.audience.subscribers, v) }

// Unsubscribe implements sockets.Client.
func (v *visitor) Unsubscribe() {
	at := slices.Index(v.audience.subscribers, v)
	v.audience.subscribers = slices.Delete(v.audience.subscribers, at, at+1)
}

// Takes implements sockets.Audience.
func (a *audience) Takes(*wire.Post) bool { return !a.w.oneIn(8) }

// Deliver implements sockets.Audience.
func (a *audience) Deliver(post *wire.Post) {
	for _, v := range a.subscribers {
		if v.take(post); a.w.turmoil && a.w.oneIn(500) {
			a.w.after(time.Millisecond, func() { v.act(func(*sockets.Sockets) { v.socket.Drop() }) })
		}
	}
}

// Offer implements sockets.Audience.
func (a *audience) Offer(post *wire.Post) {
	for _, v := range a.subscribers {
		v.Offer(post)
	}
}
