package host

import (
	"maps"
	"slices"
	"strings"

	"berth.dev/berth/internal/wire"
)

// pagePlayer has the steps of lazy.txt.
type pagePlayer struct {
	read  *wire.ReadPage // the last
	late  *wire.Page
	woken []func()
}

// leaveOutKeys makes a State that of a lazy kind.
func leaveOutKeys(m *wire.State) {
	m.Keys, m.StateBytes = wire.State_NONE, wire.SizeOf(m.Entries).State
	m.Entries = slices.DeleteFunc(m.Entries, func(e *wire.Entry) bool { return string(e.Key) >= wire.FirstLazyKey })
}

func (p *player) scanDisk(from, to []byte, reverse bool, visit func(key, value []byte) bool) {
	keys := slices.Sorted(maps.Keys(p.disk))
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if string(from) <= key && key < string(to) && !visit([]byte(key), p.disk[key]) {
			return
		}
	}
}

// await tries a read until it does not miss.
func (p *player) await(try func() *Miss) {
	if miss := try(); miss != nil && !p.shard.Fetch(p.now, p.call, miss, func() { p.woken = append(p.woken, func() { p.await(try) }) }) {
		p.say("got no answer")
	}
}

func (p *player) resumeReads() {
	for len(p.woken) > 0 {
		again := p.woken[0]
		p.woken = p.woken[1:]
		again()
	}
}

func (p *player) playPages(w []string) bool {
	switch c := p.call; w[0] {
	case "stored":
		for _, key := range w[1:] {
			if key != "" {
				p.disk[string(prefixUser)+key] = []byte(strings.ToUpper(key))
			}
		}
	case "page", "page-held":
		read := p.read.CloneVT()
		if w[1] != "" {
			read.Bytes = uint32(number(w[1])) * uint32(wire.EntrySize(1, 1))
		}
		page, _, _ := read.Answer(p.scanDisk)
		if w[0] == "page" {
			p.hear(page)
		} else {
			p.late = page
		}
	case "cache":
		p.shard.LimitCache(int(number(w[1])))
	case "page-arrives":
		p.hear(p.late)
	case "size":
		p.say("size %d", p.save.StateBytes)
	case "get":
		p.await(func() *Miss {
			value, _, miss := c.View().Read(w[1])
			if miss == nil {
				p.say("got %s", value)
			}
			return miss
		})
	case "first", "last":
		p.await(func() *Miss {
			key, value, _, miss := c.First(Range{From: strings.ReplaceAll(w[1], "+", "\x00"), To: w[2], Reverse: w[0] == "last"})
			if miss == nil {
				p.say("got %s %s", key, value)
			}
			return miss
		})
	case "return":
		p.await(func() *Miss {
			miss := p.shard.Unmeasured(c)
			if miss == nil {
				p.shard.Finish(p.now, c, text(w[1]), nil)
			}
			return miss
		})
	default:
		return false
	}
	return true
}

func (p *player) sayRead(m *wire.ReadPage) {
	p.read = m
	show := func(key []byte) string { return strings.NewReplacer("\x00", "+", "\xff", "~").Replace(string(key)) }
	var measured string
	for _, key := range m.Measure {
		measured += " " + show(key)
	}
	switch {
	case measured != "":
		p.say("ReadPage %d: sizes of%s", m.Number, measured)
	case m.Reverse:
		p.say("ReadPage %d: %d bytes from %s back to %s", m.Number, m.Bytes, show(m.To), show(m.From))
	default:
		p.say("ReadPage %d: %d bytes from %s to %s", m.Number, m.Bytes, show(m.From), show(m.To))
	}
}
