package sockets

import "berth.dev/berth/internal/wire"

// offerUpTo hands out the first of some ephemeral messages, which come before the post with a number, and returns the rest.
func (p *party) offerUpTo(ephemeral []*wire.Post, number uint64) []*wire.Post {
	for len(ephemeral) > 0 && ephemeral[0].Number <= number {
		p.offer(ephemeral[0])
		ephemeral = ephemeral[1:]
	}
	return ephemeral
}

func (p *party) offer(post *wire.Post) {
	message := &wire.Post{Number: post.Number, Data: post.Data, Text: post.Text}
	if post.To != "" {
		if k := p.sockets[post.To]; k != nil {
			k.offer(message)
		}
		return
	}
	a, excepted := &p.audience, map[*Socket]bool{}
	share := a.prepare(message)
	for _, id := range post.Except {
		if k := p.sockets[id]; k != nil && k.phase == open {
			a.unsubscribe(k)
			excepted[k] = true
		}
	}
	if share {
		a.shared.Offer(message)
	}
	a.eachOther(func(k *Socket) {
		if !excepted[k] {
			k.offer(message)
		}
	})
}

// offer drops a message that would overtake a large one, or that a later post has overtaken: a cursor must not move after its user has left.
func (k *Socket) offer(message *wire.Post) {
	if k.phase != open {
		return
	}
	k.party.audience.unsubscribe(k)
	if len(k.held.posts) == 0 && k.next <= message.Number {
		k.client.Offer(message)
	}
}
