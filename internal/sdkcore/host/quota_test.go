package host

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/sdkcore/dbfile"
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

func TestSQLCanDeleteAndMigrateAtALimit(t *testing.T) {
	const page = 8 << 10
	full, roomy := &wire.DiskLimit{NoGrowth: true, NoWrites: true}, int64(1<<30)
	spent := &wire.DiskLimit{NoGrowth: true, NoWrites: true, HookPause: int64(time.Minute)}
	deletes, inserts := dbfile.Effect{Excused: 2 * page}, dbfile.Effect{Excused: page / 2, Adds: true}
	for name, c := range map[string]struct {
		quota  *wire.Quota
		size   int64
		effect dbfile.Effect
		want   string
	}{
		"a delete at a quota":      {&wire.Quota{}, 0, deletes, "Save"},
		"an insert at a quota":     {&wire.Quota{}, 0, inserts, wire.CodeQuotaExceeded},
		"far past the quota":       {&wire.Quota{}, MaxWrittenValues, deletes, wire.CodeQuotaExceeded},
		"with no tolerance left":   {&wire.Quota{LimitsHooks: true}, 0, deletes, wire.CodeQuotaExceeded},
		"a delete on a full disk":  {&wire.Quota{ActorBytes: roomy, Room: roomy, Disk: full}, 0, deletes, "Save"},
		"an insert on a full disk": {&wire.Quota{ActorBytes: roomy, Room: roomy, Disk: full}, 0, inserts, wire.CodeDiskFull},
		"far ahead of the rate":    {&wire.Quota{ActorBytes: roomy, Room: roomy, Disk: spent}, 0, deletes, wire.CodeDiskFull},
	} {
		p := newPlayer()
		p.playAll("wake; call 1")
		c.quota.Namespace, p.call.actor.size.State = "default", c.size
		p.shard.learnQuotas(c.quota)
		p.call.Put(wire.DatabasePrefix+"1", make([]byte, page))
		p.call.NoteStatements(c.effect.Excused, c.effect.Adds)
		if p.playAll("return"); !strings.Contains(p.said[len(p.said)-1], c.want) {
			t.Errorf("%s: %v", name, p.said)
		}
	}
}

func TestAFullDiskTakesASQLDeleteThatChangesManyPages(t *testing.T) {
	p := newPlayer()
	p.playAll("tasks; wake; call 1")
	p.shard.learnQuotas(&wire.Quota{Namespace: "default", ActorBytes: 1 << 30, Room: 1 << 30, Disk: &wire.DiskLimit{NoGrowth: true, NoWrites: true}})
	for _, page := range []string{"1", "2", "3"} {
		p.call.Put(wire.DatabasePrefix+page, make([]byte, 1<<20))
	}
	p.call.NoteStatements(4<<20, false)
	if p.playAll("return"); strings.Contains(p.said[len(p.said)-1], wire.CodeDiskFull) {
		t.Errorf("the delete gets %s", p.said[len(p.said)-1])
	}
}
