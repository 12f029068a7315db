package store

import (
	"reflect"
	"testing"
)

// FuzzRaftMessage only decodes. A peer that has a node's certificate is trusted to keep to Raft.
func FuzzRaftMessage(f *testing.F) {
	f.Add([]byte{1, 3, 2, 2, 7, 6, 0, 0, 1, 'c', 2, 2, 1, 'a', 2, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		d := decoder{rest: data}
		m := d.raftMessage(1)
		if len(m.Entries) > len(data) {
			t.Fatalf("%d bytes made room for %d entries", len(data), len(m.Entries))
		}
		if d.bad {
			return
		}
		var p packet
		p.addRaft(&m.Message, m.willing, m.urgent)
		d = decoder{rest: p.message.Data}
		if again := d.raftMessage(1); d.bad || len(d.rest) > 0 || !reflect.DeepEqual(again.Message, m.Message) {
			t.Fatalf("%v reads back as %v", &m.Message, &again.Message)
		}
	})
}
