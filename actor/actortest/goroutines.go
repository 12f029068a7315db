package actortest

import (
	"regexp"
	"runtime/pprof"
	"strings"
)

var (
	stackHead = regexp.MustCompile(`^goroutine (\d+) .*?\[(.*)`)
	stackFoot = regexp.MustCompile(`\ncreated by (\S+) in goroutine (\d+)`)
	// wantsCore matches a goroutine's state.
	wantsCore = regexp.MustCompile(`^(run|preempted|GC assist|semacquire)`)
)

type goroutine struct{ state, creator, parent string }

// goroutines has those of the process, by their IDs.
type goroutines map[string]goroutine

func allGoroutines() goroutines {
	var dump strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&dump, 2) // a Builder takes every write
	all := goroutines{}
	for stack := range strings.SplitSeq(dump.String(), "\n\n") {
		if head := stackHead.FindStringSubmatch(stack); head != nil {
			g := goroutine{state: head[2]}
			if foot := stackFoot.FindStringSubmatch(stack); foot != nil {
				g.creator, g.parent = foot[1], foot[2]
			}
			if len(all) == 0 { // the caller's own
				g.state = ""
			}
			all[head[1]] = g
		}
	}
	return all
}

// betweenSteps reports whether some task's own code is under way. The host sees only its steps, which may all be waiting
// while another of its goroutines has yet to get a core.
func (all goroutines) betweenSteps() bool {
	for _, g := range all {
		ofTask, known := all.descendsFromTask(g)
		if (ofTask || !known) && wantsCore.MatchString(g.state) || ofTask && strings.HasPrefix(g.state, "syscall") {
			return true
		}
	}
	return false
}

// descendsFromTask cannot tell once an ancestor has ended.
func (all goroutines) descendsFromTask(g goroutine) (does, known bool) {
	for known = true; known; g, known = all[g.parent] {
		switch {
		case strings.HasSuffix(g.creator, "/actor.(*shard).RunTask"):
			return true, true
		case g.parent == "", strings.Contains(g.creator, "/actor.Step["):
			return false, true
		}
	}
	return false, false
}
