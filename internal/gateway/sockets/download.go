package sockets

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

// The post of a large message has only its size. A party downloads the data from the host, once for all the sockets that are ready
// for it. Those hold their later posts meanwhile, and its other sockets go on. If the host no longer has the data, they close.

const (
	// A socket is dropped once it holds this much behind a large message, as a slow reader is.
	maxHeldBytes = 8 << 20
	heldOverhead = 128
	// A download that lacks room, or one of whose calls has failed, tries again this often.
	downloadRetry = 100 * time.Millisecond
)

var (
	errLargeLost    = wire.Errorf(wire.CodeUnavailable, "a large message was lost on its way from the actor")
	errLargeStalled = wire.Errorf(wire.CodeOverloaded, "a large message from the actor has waited for too long")
)

// held is the posts that a socket has yet to give its client, oldest first. The first is large.
type held struct {
	posts []heldPost
	bytes int
}

type heldPost struct {
	post    *wire.Post
	release func()
}

// downloads is a party's.
type downloads struct {
	all      []*download // oldest first
	inFlight int         // calls
	movedAt  time.Duration
	timer    timer.Timer
}

// download lasts until no socket of the party can want its message. The host is then told, and frees it.
type download struct {
	post    *wire.Post
	heardAt time.Duration
	holders int       // the sockets that hold its post
	readers []*Socket // those of them that hold nothing before it
	attempt *attempt  // nil while it has no readers
}

// attempt is one passage of the data.
type attempt struct {
	startedAt time.Duration
	message   *wire.Post // nil until there is room for it
	refused   int        // the readers that have found none since the timer last fired
	release   func()
	unasked   []uint32
	missing   int
	pausedTo  time.Duration
	lost      bool
}

// downloadOf finds or begins the download of a large post.
func (p *party) downloadOf(post *wire.Post) *download {
	own := &p.downloads
	if i := slices.IndexFunc(own.all, func(d *download) bool { return d.post.Number == post.Number }); i >= 0 {
		return own.all[i]
	}
	if len(own.all) == 0 {
		own.timer.Fire = p.reviewDownloads
		p.s.after(&own.timer, downloadRetry)
	}
	d := &download{post: &wire.Post{Number: post.Number, To: post.To, Text: post.Text, Size: post.Size}, heardAt: p.s.Now()}
	own.all = append(own.all, d)
	return d
}

// maxDownloads is more large messages than an honest host keeps.
const maxDownloads = 512

// takesLarge reports whether a post stands for a large message that the party can download.
func (p *party) takesLarge(post *wire.Post) bool {
	return post.Size > 0 && post.Size <= wire.MaxMessage && len(p.downloads.all) < maxDownloads && len(post.To) <= 2*wire.IDLength
}

// hold keeps a post that is large, or comes after one that is, and reports whether there was room.
func (k *Socket) hold(post *wire.Post) bool {
	p, h := k.party, heldPost{post: post}
	switch {
	case k.held.bytes >= maxHeldBytes:
	case p.takesLarge(post):
		d := p.downloadOf(post)
		d.holders++
		h.release = func() { d.holders-- }
	case post.Size == 0:
		h.release = k.client.Hold(post)
	}
	if h.release == nil {
		return false
	}
	k.held.posts, k.held.bytes = append(k.held.posts, h), k.held.bytes+len(post.Data)+heldOverhead
	if len(k.held.posts) == 1 {
		k.awaitFirst()
		p.download()
	}
	return true
}

func (k *Socket) awaitFirst() {
	d := k.party.downloadOf(k.held.posts[0].post)
	if d.readers = append(d.readers, k); d.attempt == nil {
		d.attempt = &attempt{startedAt: k.s.Now()}
	}
}

func (h *held) pop() {
	first := h.posts[0]
	h.posts[0], h.posts, h.bytes = heldPost{}, h.posts[1:], h.bytes-len(first.post.Data)-heldOverhead
	first.release()
}

func (h *held) discard() {
	for len(h.posts) > 0 {
		h.pop()
	}
}

// passHeld gives the client the large message that it has waited for, and all behind that up to the next.
// One that may not share the room that another found, being behind with earlier messages, waits for a download of its own.
func (k *Socket) passHeld(message *wire.Post) {
	release := k.client.Hold(message)
	if release == nil {
		k.awaitFirst()
		return
	}
	defer release()
	for post := message; ; post = k.held.posts[0].post {
		if post != message && post.Size > 0 {
			k.awaitFirst()
			return
		}
		k.held.pop()
		k.pass(post)
		if len(k.held.posts) == 0 {
			return
		}
	}
}

// download asks for as many pieces as the window allows. It closes no socket, so it may be called while those are being visited.
func (p *party) download() {
	own := &p.downloads
	for _, d := range own.all {
		a := d.attempt
		if a == nil || own.inFlight >= maxPieces || a.message == nil && !d.findRoom() {
			continue
		}
		for len(a.unasked) > 0 && own.inFlight < maxPieces && !a.lost && p.s.Now() >= a.pausedTo {
			event := &wire.SocketEvent{Kind: wire.SocketEvent_DOWNLOAD, Connection: p.name, Number: d.post.Number, Piece: a.unasked[0]}
			a.unasked = a.unasked[1:]
			own.inFlight++
			p.s.Call(request(p.key, p.id, event), func(reply *wire.Reply) { p.onPiece(d, a, event.Piece, reply) })
		}
	}
}

// findRoom takes all the memory at once. Downloads that each held a part could wait for each other for ever.
func (d *download) findRoom() bool {
	a, message := d.attempt, &wire.Post{Number: d.post.Number, Text: d.post.Text, Size: d.post.Size}
	for ; a.release == nil; a.refused++ { // a slow reader has no room where a fast one has
		if a.refused >= len(d.readers) {
			return false
		}
		a.release = d.readers[a.refused].client.Hold(message)
	}
	message.Data = make([]byte, message.Size)
	a.message, a.missing = message, wire.Pieces(len(message.Data))
	for piece := range uint32(a.missing) {
		a.unasked = append(a.unasked, piece)
	}
	return true
}

// onPiece leaves every failure to the timer, since a call may fail before it has returned.
func (p *party) onPiece(d *download, a *attempt, piece uint32, reply *wire.Reply) {
	p.downloads.inFlight--
	place := wire.PieceOf(a.message.Data, piece)
	switch {
	case d.attempt != a:
	case reply.Error != nil && reply.Error.Retryable() && reply.Error.Code != wire.CodeStaleActor:
		a.unasked, a.pausedTo = append(a.unasked, piece), p.s.Now()+downloadRetry
	case reply.Error != nil, len(reply.Body) != len(place):
		a.lost = true
	default:
		copy(place, reply.Body)
		p.downloads.movedAt = p.s.Now()
		if a.missing--; a.missing == 0 {
			d.end(func(k *Socket) { k.passHeld(a.message) })
			p.forgetDownloads()
		}
		p.download()
	}
}

// end finishes the attempt, with something for each reader that is still open.
func (d *download) end(each func(*Socket)) {
	a, readers := d.attempt, d.readers
	d.attempt, d.readers = nil, nil
	for _, k := range readers {
		if k.phase == open {
			each(k)
		}
	}
	if a.release != nil {
		a.release()
	}
}

// reviewDownloads runs while there are any, even once the party has ended.
func (p *party) reviewDownloads() {
	own := &p.downloads
	for _, d := range own.all {
		switch a := d.attempt; {
		case a == nil:
		case a.lost, !slices.ContainsFunc(d.readers, func(k *Socket) bool { return k.phase == open }):
			d.end(func(k *Socket) { k.drop(wire.CloseLost, wire.CloseReason(errLargeLost)) })
		case p.s.Now()-max(a.startedAt, own.movedAt) >= maxStall:
			d.end(func(k *Socket) { k.drop(wire.CloseTryLater, wire.CloseReason(errLargeStalled)) })
		default:
			a.refused = 0
		}
	}
	p.forgetDownloads()
	p.download()
	if len(own.all) > 0 {
		p.s.after(&own.timer, downloadRetry)
	}
}

// forgetDownloads tells the host of the messages that no socket wants. If that call fails, the host frees them after a while.
func (p *party) forgetDownloads() {
	p.downloads.all = slices.DeleteFunc(p.downloads.all, func(d *download) bool {
		// A post often comes before the answer to the connect of the socket that it is for.
		k := p.sockets[d.post.To]
		early := d.post.To == "" && p.connecting > 0 || k != nil && k.phase == connecting
		if d.holders > 0 || d.attempt != nil || early && p.s.Now()-d.heardAt < wire.MaxTimeout {
			return false
		}
		event := &wire.SocketEvent{Kind: wire.SocketEvent_DOWNLOADED, Connection: p.name, Number: d.post.Number}
		p.s.Call(request(p.key, p.id, event), func(*wire.Reply) {})
		return true
	})
}
