package states

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAKeptStateDoesNotOutliveAWrite(t *testing.T) {
	c, entries := Copy{"id", 1}, []*wire.Entry{{Key: []byte("v"), Value: []byte("2")}, {Key: []byte("u"), Value: []byte("1")}}
	for name, write := range map[string]func(*Table){
		"none":             nil,
		"a put":            func(s *Table) { s.Put(c, wire.DueKey, []byte("1")) },
		"a delete":         func(s *Table) { s.Delete(c, "u") },
		"a write":          func(s *Table) { s.Write(c, entries[0]) },
		"an erasure":       func(s *Table) { s.Erase(c) },
		"one of a range":   func(s *Table) { s.ErasePrefix(c, 'u') },
		"one for a backup": func(s *Table) { s.EraseRestorable(c) },
	} {
		table := tableWith("id", SaveNumber{5, 900})
		if table.KeepWhole(c, entries, 100); write != nil {
			write(table)
		}
		got, kept := table.TakeWhole(c)
		if kept != (write == nil) || kept && (len(got) != 2 || got[0] != entries[1]) {
			t.Errorf("stale: after %s it has %v", name, got)
		}
	}
}

func TestOnlySoManyStatesAreKept(t *testing.T) {
	table, entries := tableWith("id", SaveNumber{5, 900}), []*wire.Entry{{Key: []byte("u"), Value: make([]byte, 1<<10)}}
	if table.KeepWhole(Copy{"id", 1}, entries, 1<<10); len(table.wholes.byCopy) != 0 {
		t.Error("a state of more than a page is kept")
	}
	for i := range uint64(10_000) {
		table.KeepWhole(Copy{"id", i}, entries, 2<<10)
	}
	if kept := len(table.wholes.byCopy); kept == 0 || kept > maxWholeBytes>>10 {
		t.Errorf("%d are kept", kept)
	}
}
