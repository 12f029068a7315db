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
	excepted := map[string]bool{}
	for _, id := range post.Except {
		excepted[id] = true
	}
	for _, k := range p.open {
		if !excepted[k.id] {
			k.offer(message)
		}
	}
}

// offer drops a message that would overtake a large one, or that a later post has overtaken: a cursor must not move after its user has left.
func (k *Socket) offer(message *wire.Post) {
	if k.phase == open && len(k.held.posts) == 0 && k.next <= message.Number {
		k.client.Offer(message)
	}
}
