package host

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAReceiptMovesWithTheActor(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("A", "x=1")
	s.apply() // committed, and the host never hears
	s.now += 24 * time.Hour
	s.renew()
	s.restart()
	s.call("a")
	s.call("b")
	s.want("#2 A", "run b")
	s.sees("x=1")
}

func TestAReceiptWaitsLikeAnyReply(t *testing.T) {
	s := awakeStory(t)
	s.edit(s.request("a"), "A", "x=1")
	s.call("b")
	s.finish("B", "x=2")
	s.skip()
	s.call("a")
	s.order(wire.Order_EVICT)
	s.want("#2 stale_route maybe", "#3 stale_route maybe")
}

func TestReceiptsExpireAndTheirSlotsAreReused(t *testing.T) {
	s := awakeStory(t)
	s.edit(s.request("brief"), "A", "x=1")
	m := s.request("kept")
	m.KeepReceipt = true
	s.edit(m, "B", "x=2")

	s.pass(30*time.Second - 1)
	s.call("brief")
	s.want("#3 A")
	s.pass(1)
	s.call("brief")
	s.finish("C", "x=3")
	s.ack()
	s.want("run brief", "save 3 in term 1: x=3 slot0", "#4 C")

	s.restart()
	s.pass(570*time.Second - 1)
	s.call("kept")
	s.pass(1)
	s.call("kept")
	s.want("#5 B", "run kept")
}

func TestAnExpiredReceiptDoesNotHideItsSuccessor(t *testing.T) {
	s := awakeStory(t)
	s.edit(s.request("other"), "", "x=1")
	s.edit(s.request("a"), "old", "x=1")
	s.pass(30 * time.Second)
	s.edit(s.request("a"), "new", "x=2") // takes the other's slot, leaving the old receipt on disk
	s.restart()
	s.pass(time.Second)
	s.call("a")
	s.want("#4 new")
}

func TestARepeatWaitsAsideForItsSlotAndForNoOlderOne(t *testing.T) {
	s := awakeStory(t)
	s.deaf = true
	s.edit(s.request("a"), "old", "x=1")
	s.call("a")
	late := s.recalled()
	s.pass(30 * time.Second)
	s.want("recall slot0", "#2 timeout maybe")

	s.edit(s.request("a"), "new", "x=2")
	s.call("a")
	s.call("b")
	s.finish("B")
	s.hear(nodeA, late)
	s.pass(resendEvery)
	s.want("recall slot0", "run b", "#5 B", "recall slot0")
	s.hear(nodeA, s.recalled())
	s.want("#4 new")
}

func TestReceiptsAreBounded(t *testing.T) {
	s := awakeStory(t)
	s.shard.receipts = 1000 // of other actors
	s.shard.ShareReceipts(0)
	s.shard.ShareReceipts(maxReceipts - 2) // with those of other shards
	s.edit(s.request("a"), "A", "x=1")
	s.call("write")
	s.finish("W", "x=2")
	s.call("read")
	s.sees("x=1")
	s.finish("R")
	s.call("a")
	s.want("run write", "#2 overloaded", "run read", "#3 R", "#4 A")

	s.pass(30 * time.Second)
	s.call("write")
	s.finish("W", "x=2")
	s.want("run write", "save 2 in term 1: x=2 slot0")
}

func TestShortWakesAddUpAndSleepTidies(t *testing.T) {
	s := leasedStory(t)
	s.kind.SleepAfter = 20 * time.Second
	s.wake()
	s.edit(s.request("a"), "A", "x=1")
	s.pass(20 * time.Second)
	s.ack()
	s.pass(0)
	s.want("save 2 in term 1: age", "stopped g5")

	s.restart()
	s.pass(20 * time.Second)
	s.want("save 1 in term 1: age -slot0")
	s.call("b") // it is still awake
	s.finish("B")
	s.ack()
	s.pass(20 * time.Second)
	s.want("run b", "#2 B", "stopped g6")
}

func TestAHotActorKeepsBoundedSlots(t *testing.T) {
	s := awakeStory(t)
	for i := range 3000 {
		s.edit(s.request(strconv.Itoa(i)), "", "x=1")
		s.pass(100 * time.Millisecond)
	}
	if limit := 300 + spareSlots + 1; len(s.disk) > limit || s.shard.receipts > 300 {
		t.Fatalf("%d entries on disk and %d receipts in memory", len(s.disk), s.shard.receipts)
	}
	s.call("2800")
	s.call("2700")
	s.want("#3001 ", "run 2700")
	if s.pass(time.Minute); s.shard.receipts > 0 {
		t.Fatalf("an idle actor keeps %d receipts", s.shard.receipts)
	}
}

// TestACounterCountsEachCallOnce repeats calls while saves, leases, leaders and generations come and go.
func TestACounterCountsEachCallOnce(t *testing.T) {
	answered := 0
	for seed := range uint64(300) {
		s, random := awakeStory(t), rand.New(rand.NewPCG(seed, 0))
		nameOf, countOf := map[uint64]string{}, map[string]int{}
		for step := range 400 {
			misbehave(s, random, func() {
				name := fmt.Sprint(step/10 + random.IntN(4))
				s.call(name)
				nameOf[s.seq] = name
			})
			for _, line := range s.log {
				var seq uint64
				var count int
				if _, err := fmt.Sscanf(strings.TrimPrefix(line, "home: "), "#%d count %d", &seq, &count); err != nil {
					continue
				}
				name := nameOf[seq]
				if before, ok := countOf[name]; ok && before != count {
					t.Fatalf("seed %d: call %s counted %d, then %d", seed, name, before, count)
				}
				if saved := strings.Fields(string(s.disk["ulog"])); len(saved) < count || saved[count-1] != name {
					t.Fatalf("seed %d: call %s counted %d, but the disk has %v", seed, name, count, saved)
				}
				countOf[name] = count
				answered++
			}
			s.skip()
		}
		seen := map[string]bool{}
		for _, name := range strings.Fields(string(s.disk["ulog"])) {
			if seen[name] {
				t.Fatalf("seed %d: call %s was saved twice", seed, name)
			}
			seen[name] = true
		}
	}
	if answered < 3000 {
		t.Fatalf("only %d calls were answered", answered)
	}
}

func misbehave(s *story, random *rand.Rand, call func()) {
	current := s.save != nil && s.save.Generation == s.generation && s.save.Term == s.term
	switch n := random.IntN(100); {
	case n < 25:
		call()
	case n < 50 && s.running != nil:
		log, _ := s.running.Get("log")
		names := append(strings.Fields(string(log)), s.running.Request.IdempotencyKey)
		s.finish(fmt.Sprint("count ", len(names)), "log="+strings.Join(names, " "))
	case n < 65 && current:
		s.ack()
	case n < 70 && current:
		s.apply()
	case n < 80:
		s.hear(s.leader, s.state())
	case n < 86:
		s.renew()
	case n < 92:
		s.lapse(time.Duration(random.IntN(1000)) * time.Millisecond)
	case n < 94:
		s.term++
		s.renew()
	case n < 95:
		s.order(wire.Order_STOP)
	case n < 96:
		s.session++
		s.generation++
		s.renew()
	default:
		s.generation++
	}
}

func TestARepeatGetsItsReplyThoughADeployHasDroppedItsMethod(t *testing.T) {
	s := awakeStory(t)
	s.edit(s.request("a"), "first", "k=v")
	s.kind.Methods, s.kind.Wakes = []string{"other"}, true
	s.restart()
	s.call("a")
	s.call("b")
	s.want("#2 first", "#3 unknown_method")
}
