package hostile

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// TestAttacks spells out what has worked in the past, since a corpus's meaning shifts with the messages' fields.
func TestAttacks(t *testing.T) {
	posting := func(w *tenants, outbox *wire.Outbox) {
		m := w.evil.save()
		m.Outbox = outbox
		w.evil.say(m)
	}
	for name, attack := range map[string]func(*tenants){
		"parties that are stored twice": func(w *tenants) {
			posting(w, &wire.Outbox{Parties: []string{strings.Repeat("x", 15<<19)}})
		},
		"parties that every leader sweeps for ever": func(w *tenants) {
			posting(w, &wire.Outbox{Parties: numbered("", 2*maxEvents)})
		},
		"a key as long as a value": func(w *tenants) {
			w.evil.say(w.evil.save(&wire.Entry{Key: []byte(strings.Repeat("u", 4<<20))}))
		},
		"creates with the longest keys, in every datacenter at once": func(w *tenants) {
			for i := range 9000 {
				w.events, w.bytes = 0, 0
				key := fmt.Sprintf("%s%04d", longestKey[:len(longestKey)-4], i)
				s := w.sites[i%2]
				s.leader.Receive(w.now, wire.Frame{From: s.self, Body: &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: key, Create: true, Home: s.self.DC()}})
			}
			for _, s := range w.sites {
				w.elect(s)
			}
			w.settle()
		},
		"many slots in one Save": func(w *tenants) {
			m := w.evil.save(&wire.Entry{Key: []byte("u")})
			for i := range uint64(12_000) {
				m.Entries = append(m.Entries, &wire.Entry{Key: []byte("r" + lead.Number(i)), Value: make([]byte, 512)})
			}
			w.evil.say(m)
		},
		"a host's name as long as a value": func(w *tenants) {
			w.evil.say(&wire.Heartbeat{Gone: true})
			w.evil.heartbeat.Name = strings.Repeat("x", 200<<10)
			w.evil.say(w.evil.heartbeat)
			w.ask(w.home, &wire.Request{Op: wire.Op_RESCHEDULE, Key: evilKey})
			w.pass(step)
		},
		"a method as long as a value": func(w *tenants) {
			w.evil.say(&wire.Heartbeat{Gone: true})
			w.evil.say(&wire.Heartbeat{Methods: []string{evilKey + strings.Repeat("x", 200<<10)}})
		},
		"actor names that go with every lease's renewal": func(w *tenants) {
			for i := range 80 {
				w.newHost(w.home, "evil").heartbeat = &wire.Heartbeat{HostVersion: 1, Methods: numbered(fmt.Sprintf("evil/%0120d", i), 1900)}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTenants(t)
			attack(w)
			w.pass(4 * step)
			w.check()
		})
	}
}

func numbered(prefix string, count int) (all []string) {
	for i := range count {
		all = append(all, fmt.Sprint(prefix, i))
	}
	return all
}
