package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// pageStage has an actor of 8 MiB, awake in its second generation on a host whose kind is lazy.
type pageStage struct {
	*stage
	host  *host
	state *wire.State
	pages []*wire.Page
}

func newPageStage(t *testing.T) *pageStage {
	l := newBigLoad(t)
	p := &pageStage{stage: l.stage}
	p.catchPages()
	for _, h := range p.hosts {
		h.lazy = true
		p.deploy(h, 0)
	}
	p.run(time.Second)
	p.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 2, Op: wire.Op_CALL, Key: loadKey}})
	p.run(200 * time.Millisecond)
	return p
}

func (p *pageStage) catchPages() {
	p.leaders[0].t.Transmit = func(f wire.Frame) {
		if page, ok := f.Body.(*wire.Page); ok {
			p.pages = append(p.pages, page)
			return
		}
		if state, ok := f.Body.(*wire.State); ok {
			p.host, p.state = p.hosts[f.To], state
		}
		p.send(f)
	}
}

// read asks from an address that has no session, as the second thread of a TypeScript host does.
func (p *pageStage) read(lastSave []byte) {
	m := p.state
	p.leaders[0].Receive(p.now, wire.Frame{From: wire.HostAddr(999), Body: &wire.ReadPage{
		Session: m.Session, Key: m.Key, Id: m.Id, Generation: m.Generation, LastSave: lastSave,
		From: fmt.Append([]byte{wire.UserPrefix}, 7), To: []byte(wire.LazyKeysEnd), Bytes: 2 * wire.PageBytes,
	}})
}

func TestALazyActorWakesWithItsSizeAndNoKey(t *testing.T) {
	m := newPageStage(t).state
	if m.Keys != wire.State_NONE || len(m.Entries) > 0 || m.Next != nil {
		t.Errorf("its state has %v of the keys: %d entries, and goes on at %q", m.Keys, len(m.Entries), m.Next)
	}
}

func TestOnlyTheCurrentGenerationIsSentPages(t *testing.T) {
	p := newPageStage(t)
	if p.read(p.state.LastSave); len(p.pages) != 1 || len(p.pages[0].Entries) != 1 {
		t.Fatalf("the generation got %d pages", len(p.pages))
	}
	p.read(nil)
	if p.read(make([]byte, len(p.state.LastSave))); len(p.pages) > 1 {
		t.Error("a page was sent for a name that the home never gave")
	}
	p.say(p.host, &wire.Stopped{Session: p.state.Session, Key: loadKey, Id: p.state.Id, Generation: p.state.Generation})
	p.run(time.Second)
	if p.read(p.state.LastSave); len(p.pages) > 1 {
		t.Error("a page was sent for a generation that had ended")
	}
}

func TestACrowdOfPagesIsPacedAndNotDropped(t *testing.T) {
	const asked = 200
	p := newPageStage(t)
	for range asked {
		p.read(p.state.LastSave)
	}
	if len(p.pages) > 10 {
		t.Errorf("one turn read %d pages of 256 KiB", len(p.pages))
	}
	if p.run(time.Second); len(p.pages) != asked {
		t.Errorf("%d of %d pages came", len(p.pages), asked)
	}
}
