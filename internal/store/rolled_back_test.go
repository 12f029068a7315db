package store

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/test/knownbug"
)

// P7: "Disks never vouch for themselves." Here c vouches for commits that it has never heard of, on the word of two old disks.
// The ledger fails the test if a term that is not Suspect lacks a committed line. The shard may also wait.
func TestTwoOldDisksDoNotPassForCurrentBesideARunningReplica(t *testing.T) {
	s, l := cutOff(t)
	s.run(pollTicks)
	s.isolate(c)
	s.run(1)
	oldA, oldB := s.copyDisk(a), s.copyDisk(b)
	l.write(2)
	s.replaceDisk(a, oldA)
	s.replaceDisk(b, oldB)
	s.run(1) // what was on its way to c is lost
	clear(s.cut)
	l.mayLose = true // but only in a Suspect term
	s.startAll(a, b)
	s.run(200)
	s.reach = always
	s.converge()
}

// Two dead machines that hold no replica of a shard must not keep it from recovering by itself.
// All three of its replicas are back with their disks, and the other datacenters are in reach.
func TestAShardRecoversFromAPowerCutThoughTwoOtherNodesAreDead(t *testing.T) {
	knownbug.Expect(t, "two-dead-nodes", "the shard has no leader")
	for name, dead := range map[string][]int{"one is dead": {e}, "two are dead": {d, e}} {
		t.Run(name, func(t *testing.T) {
			s, l := withSpares(t, 6)
			s.reach = always
			s.powerOff(dead...)
			s.run(300)
			l.write(5)
			s.powerOff(a, b, c)
			s.startAll(a, b, c)
			s.run(600)
			if len(l.terms) == 0 {
				t.Fatalf("a minute after its three replicas came back, the shard has no leader: %v", s.machines[a].node.readiness())
			}
		})
	}
}

// d had left, and the disks that knew it are lost. The other datacenters could refill the shard.
func TestAShardThatHasLostItsDisksDoesNotWaitForANodeThatLeft(t *testing.T) {
	knownbug.Expect(t, "shard-waits-for-a-node-that-left", "the shard has no leader")
	for _, left := range [][]int{nil, {d}} {
		t.Run(fmt.Sprint(len(left), " left"), func(t *testing.T) {
			s, l := withSpares(t, 4)
			s.reach = always
			s.powerOff(left...)
			l.mayLose = true
			for _, i := range []int{a, b, c} {
				s.replaceDisk(i, nil)
			}
			s.startAll(a, b, c)
			if s.run(600); len(l.terms) == 0 {
				t.Fatalf("after a minute the shard has no leader: %v", s.machines[a].node.readiness())
			}
		})
	}
}

// To the empty disks this looks the same. But the shard had moved to d, which alone has its commits.
func TestEmptyDisksWaitForANodeThatMayHaveTheOnlyCopy(t *testing.T) {
	s, l := withSpares(t, 4)
	s.reach = always
	l.swap(c, d)
	l.write(5)
	s.run(20)
	s.powerOff(d)
	for _, i := range []int{a, b, c} {
		s.replaceDisk(i, nil)
	}
	l.mayLose = true // until d is back, so that the failure is the next line's
	s.startAll(a, b, c)
	s.wantNoLeader(l, a, b, c)
	l.mayLose = false
	s.converge()
}

// The wait for two dead nodes ends on the operator's word that both are off, and that costs nothing.
func TestTwoDeadNodesAreLeftOutOnlyByName(t *testing.T) {
	s, l := withSpares(t, 6)
	s.powerOff(d, e, f)
	s.run(300)
	l.write(5)
	s.powerOff(a, b, c)
	s.startAll(a, b, c)
	s.vouchOff(d)
	s.wantNoLeader(l, a, b, c)
	s.wantWaiting(a, "the shard may be running on those nodes")
	s.vouchOff(d, e, f)
	if s.wantWrite(l, 45); l.losses > 0 {
		t.Fatal("a loss was reported")
	}
}

// a returns with the only copy of five acknowledged lines. The loss is reported, and a must keep that copy.
// A corrupt store is set aside for an operator, and an intact one deserves no less.
func TestTheOnlyCopyOfAcknowledgedWritesIsNotErased(t *testing.T) {
	s, l := settled(t)
	l.serial = 777_000_000 // so that the lines can be told from any other bytes
	loseOnB(s, l)
	line := []byte("777000003")
	if !knownDiskHas(t, s.machines[a].fs, "data", line) {
		t.Fatal("the search does not find a line that is on the disk")
	}
	l.serial, l.mayLose, s.reach = 0, true, always
	s.vouch()
	l.write(1)
	if s.converge(); l.losses != 1 {
		t.Fatalf("the loss was reported %d times", l.losses)
	}
	for first := s.machines[a].node.log.Newest(); s.machines[a].node.log.Newest() < first+5*tinyLimits.retainSegments; {
		l.write(10) // until the log's files have been used again
	}
	if !knownDiskHas(t, s.machines[a].fs, "data", line) {
		t.Error("the acknowledged line is now on no disk")
	}
}

// knownDiskHas searches every file under a path for some bytes.
func knownDiskHas(t *testing.T, fs *vfs.MemFS, path string, want []byte) bool {
	info, err := fs.Stat(path)
	if err != nil {
		return false // Pebble has deleted it meanwhile
	}
	if !info.IsDir() {
		file, err := fs.Open(path)
		if err != nil {
			return false
		}
		defer file.Close()
		data, err := io.ReadAll(file)
		must(t, err)
		return bytes.Contains(data, want)
	}
	names, err := fs.List(path)
	must(t, err)
	for _, name := range names {
		if knownDiskHas(t, fs, fs.PathJoin(path, name), want) {
			return true
		}
	}
	return false
}
