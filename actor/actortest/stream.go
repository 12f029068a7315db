package actortest

import (
	"berth.dev/berth/client"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// inflow is the reading end of the one stream that a test may have open.
type inflow struct {
	take func(part []byte) bool
	flow wire.Flow
}

// Stream is [Actor.Call] for a caller who takes what the handler emits. Each part is passed to take, which must not use the Host.
// If take returns false the caller leaves, and gets [client.ErrCanceled]. The handler is cancelled, unless it has returned already.
func (a *Actor) Stream(method string, body []byte, take func(part []byte) (more bool)) ([]byte, error) {
	in := &inflow{take: take}
	a.h.stream = in
	defer func() { a.h.stream = nil }()
	reply, err := a.callMethod(&wire.Request{Method: method, Body: body, Stream: true})
	if in.flow.Cancel {
		return nil, &client.Error{Code: client.ErrCanceled.Code, Detail: "the caller left the stream", Maybe: true, ID: a.id}
	}
	return reply, err
}

func (h *Host) onPart(m *wire.Part) {
	switch in := h.stream; {
	case m.Kind == wire.Part_END:
		h.onReply(&wire.Reply{Seq: m.Seq, Body: m.Body, Error: m.Error})
	case m.Kind == wire.Part_DATA && !in.flow.Cancel:
		in.flow.Taken += stream.Cost(m.Body)
		in.flow.Cancel = !in.take(m.Body)
		h.flow()
	}
}

// flow tells the host of an open stream how far its reader has got, and so that it is still there.
func (h *Host) flow() {
	if in := h.stream; in != nil && in.flow.Seq != 0 {
		h.tell(&in.flow)
	}
}
