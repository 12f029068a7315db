package host

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *story) limitDisk(limit *wire.DiskLimit) {
	quota := &wire.Quota{Namespace: wire.NamespaceOf(testKey), ActorBytes: wire.Unlimited, Room: wire.Unlimited, Disk: limit}
	s.hear(s.leader, &wire.Lease{Term: s.term, Session: s.session, AskedAt: int64(s.now), Duration: int64(3 * time.Second), Quotas: []*wire.Quota{quota}})
}

// wantRefused makes a call, and requires that it is, or is not, refused for lack of disk space.
func (s *story) wantRefused(refused bool, name string, writes ...string) {
	s.t.Helper()
	s.call(name)
	s.finish("", writes...)
	log := strings.Join(s.log, "\n")
	if strings.Contains(log, wire.CodeDiskFull) != refused || strings.Contains(log, "maybe") || refused && strings.Contains(log, "save") {
		s.t.Fatalf("wrong outcome of %s:\n%s", name, log)
	}
	if !refused && len(writes) > 0 {
		s.ack()
	}
	s.skip()
}

func TestAHostRefusesWhatTheDisksHaveNoSpaceFor(t *testing.T) {
	large := strings.Repeat("x", 2*maxDeleteBytes)
	s := awakeStory(t)
	s.wantRefused(false, "setup", "a=1", "b=1", "c=1", "large=x"+large)

	s.limitDisk(&wire.DiskLimit{NoGrowth: true, Pause: int64(time.Second)})
	s.wantRefused(true, "an overwrite in a pause", "a=2")
	s.wantRefused(false, "a delete in a pause", "-b")
	s.lapse(time.Second)
	s.wantRefused(false, "an overwrite after the pause", "a=2")
	s.wantRefused(true, "growth", "a=22")

	s.limitDisk(&wire.DiskLimit{NoGrowth: true, NoWrites: true})
	s.wantRefused(true, "an overwrite", "a=3")
	s.wantRefused(true, "a large overwrite that shrinks", "large="+large)
	s.wantRefused(false, "a read")
	s.wantRefused(false, "a delete", "-c", "a=3")

	s.limitDisk(nil)
	s.wantRefused(false, "growth with room", "d=1")
}
