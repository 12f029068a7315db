package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// In each case a copy that went whole would keep replicated calls waiting for as long as the whole state takes.
func TestABacklogCostsOnlyWhatHasChanged(t *testing.T) {
	cases := map[string]func(*senderStage, *saver) (written int){
		"more keys than the sender can list": func(s *senderStage, w *saver) (written int) {
			s.cut[0] = true
			for save := range 40 {
				entries := []*wire.Entry{{Key: fmt.Append(nil, "u", save), Deleted: true}, entry("uagain", fmt.Sprint(save))}
				for i := range 500 {
					entries = append(entries, entry(fmt.Sprint("uv", i, "/", save), "v"))
				}
				s.put(w, entries...)
			}
			s.run(5 * time.Second)
			s.cut[0] = false
			return 0
		},
		"writes that outrun the queue meanwhile": func(s *senderStage, w *saver) (written int) {
			for i := range 100 {
				s.put(w, &wire.Entry{Key: fmt.Append(nil, "u", i), Value: bytes.Repeat([]byte{1}, 64<<10)})
			}
			return 100 * 64 << 10
		},
	}
	for name, write := range cases {
		t.Run(name, func(t *testing.T) {
			s := newSenderStage(t)
			s.leaders[0].t.StandbyQueueBytes = 512 << 10
			w := s.newSaver("k")
			s.fill(w, 320)
			s.run(20 * time.Second)
			s.wantCopied(1, w)
			s.sentSince()
			written := write(s, w)
			s.run(15 * time.Second)
			if _, size := s.sentSince(); size > written+3<<20 {
				t.Fatalf("sent %d bytes", size)
			}
			s.wantCopied(1, w)
		})
	}
}

// seekCounter counts the seeks of all its cursors.
type seekCounter struct {
	kv.Reader
	seeks int
}

func (r *seekCounter) Cursor(from, to []byte) kv.Cursor {
	return countedCursor{kv.OpenCursor(r.Reader, from, to), &r.seeks}
}

type countedCursor struct {
	kv.Cursor
	seeks *int
}

func (c countedCursor) Seek(key []byte) {
	*c.seeks++
	c.Cursor.Seek(key)
}

// To read from a deleted key, the store steps over all the deleted keys that follow it. That is on the leader's thread.
func TestABacklogPassesEachStretchOfDeletedKeysOnce(t *testing.T) {
	s := newSenderStage(t)
	s.leaders[0].t.StandbyQueueBytes = 512 << 10
	w := s.newSaver("k")
	s.fill(w, 80)
	write := func(deleted bool) {
		for save := range 40 {
			entries := []*wire.Entry{entry(fmt.Sprintf("uqueue/%02d", save/10*10), fmt.Sprint(deleted))}
			for i := range 500 {
				entries = append(entries, &wire.Entry{Key: fmt.Appendf(nil, "uqueue/%02d/%03d", save, i), Deleted: deleted})
			}
			s.put(w, entries...)
		}
	}
	write(false)
	s.put(w, entry("uqueue/05", "untouched"))
	s.run(20 * time.Second)
	s.wantCopied(1, w)

	s.cut[0] = true
	write(true)
	s.run(5 * time.Second)
	s.sentSince()
	reader := &seekCounter{Reader: s.leaders[0].t.Reader}
	s.leaders[0].t.Reader, s.cut[0] = reader, false
	s.run(15 * time.Second)
	if _, size := s.sentSince(); size > 3<<20 || reader.seeks == 0 || reader.seeks > 50 {
		t.Fatalf("sent %d bytes, with %d seeks", size, reader.seeks)
	}
	s.wantCopied(1, w)
}
