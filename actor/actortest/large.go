package actortest

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// upload gives the host a large message in pieces, as a gateway does, and returns the event that stands for it.
func (c *Conn) upload(message *wire.SocketEvent) *wire.SocketEvent {
	size := uint32(len(message.Data))
	for piece := range uint32(wire.Pieces(len(message.Data))) {
		event := &wire.SocketEvent{Kind: wire.SocketEvent_UPLOAD, Number: message.Number, Piece: piece, Size: size, Data: wire.PieceOf(message.Data, piece)}
		c.a.h.settle(func() { c.a.send(c.request(event), func(*wire.Reply) {}) }) // if it fails, so does the message
	}
	return &wire.SocketEvent{Kind: wire.SocketEvent_UPLOADED, Number: message.Number, Size: size, Text: message.Text}
}

// post hands out posts in order, each once it is whole.
func (a *Actor) post(posts []*wire.Post) {
	downloading := len(a.posts) > 0
	if a.posts = append(a.posts, posts...); !downloading {
		a.passPosts()
	}
}

func (a *Actor) passPosts() {
	for ; len(a.posts) > 0; a.posts = a.posts[1:] {
		post := a.posts[0]
		if post.Size > 0 {
			a.download(post)
			return
		}
		for _, c := range slices.Clone(a.conns) {
			c.take(post)
		}
	}
}

// download fetches the next piece of a large post. After the last, it makes that an ordinary one.
func (a *Actor) download(post *wire.Post) {
	party := &Conn{a: a, id: party}
	event := &wire.SocketEvent{Kind: wire.SocketEvent_DOWNLOAD, Number: post.Number, Piece: uint32(wire.Pieces(len(post.Data)))}
	if len(post.Data) == int(post.Size) {
		event.Kind = wire.SocketEvent_DOWNLOADED
	}
	request := party.request(event)
	request.Id = a.id
	a.send(request, func(reply *wire.Reply) {
		switch post.Data = append(post.Data, reply.Body...); {
		case event.Kind == wire.SocketEvent_DOWNLOADED:
			post.Size, post.Code = 0, 0
		case len(reply.Body) == 0:
			post.Size, post.Reason = 0, "unavailable: a large message was lost on its way from the actor"
		}
		a.passPosts()
	})
}
