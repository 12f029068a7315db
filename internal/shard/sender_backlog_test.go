package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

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
