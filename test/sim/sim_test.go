package sim

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

const (
	shortSeeds = 600
	soakSeeds  = 100_000
)

var (
	replay = flag.Uint64("seed", math.MaxUint64, "the seed that TestReplay traces")
	first  = flag.Uint64("first", 0, "the first seed that TestSeeds runs")
	count  = flag.Uint64("seeds", 0, "how many seeds TestSeeds runs, instead of its default")

	maxReports = flag.Int("failures", 5, "how many seeds may fail before a test stops")
)

// Every Note in Berth and in the simulator must be reached by the short run, but for these.
var (
	reachedOnlyInSoak = []string{
		"copied again to a new life", "gave up a move that may have been made", "shed a message",
		"surveyed an empty datacenter again", "erased a partial restore",
		"erased a copy that had lost pages", "let a restore replace older state",
		// One seed in 600 reaches this. TestNoPageLeavesAfterItsGenerationHasEnded, in package shard, always does.
		"dropped the load of a generation that had ended",
	}
	// They take more frames at once than a seed makes, or hosts of several kinds. The gateway's and shard's own tests reach them.
	neverReached = []string{
		"waited for word of a new name",
		"left a method out of a full catalog", "left versions out of a Renew", "dropped a host's frame that was over its namespace's budget",
		"caught a host understating an actor's size", "corrected the size of a lazy actor", "refused a Save for lack of disk space",
		"refused a change while too many were undecided", "refused a Save that adds a party",
		// These take a host that breaks the protocol, or disks that go back with no rejoin.
		"a host named no Save", "refused a Save that did not follow the last", "a host named a Save that was lost",
		// The simulator's operator never asks for this. The tests in shard/overwrite_test.go do.
		"overwrote an actor's state on an operator's word",
		// This takes a witness that returns late, while the actor is awake.
		"stopped an actor to tell it of a late loss",
	}
)

// seedsToRun is how many seeds a test has, if TestSeeds has so many times as many.
func seedsToRun(fraction uint64) uint64 {
	if os.Getenv("BERTH_SOAK") == "1" {
		return soakSeeds / fraction
	}
	return shortSeeds / fraction
}

// inTurn numbers seeds that have a base, and each of some kinds in turn.
func inTurn(base uint64, kinds ...uint64) func(uint64) []uint64 {
	return func(n uint64) []uint64 {
		if len(kinds) == 0 {
			return []uint64{base + n}
		}
		return []uint64{base + kinds[n%uint64(len(kinds))] + n}
	}
}

// required lists the notes of corePackages that a test must reach. TestRareBranches reaches those that it leaves out.
func required(t *testing.T, concerns func(note string) bool) []string {
	t.Helper()
	return slices.DeleteFunc(notesInSource(t, corePackages...), func(note string) bool {
		_, directed := rareBranches[note]
		return !concerns(note) || directed || slices.Contains(neverReached, note) ||
			seedsToRun(1) < soakSeeds && slices.Contains(reachedOnlyInSoak, note)
	})
}

func TestSeeds(t *testing.T) {
	cover(t, seedsToRun(1), inTurn(0), required(t, func(note string) bool {
		return !aboutPages(note) && !aboutSQL(note) && !aboutImports(note) && !aboutRetirement(note) && !aboutTasks(note) && !aboutSchedules(note) && !aboutAlarms(note) && !aboutAgents(note) && !aboutDeploys(note) && !aboutRestores(note) && !aboutTheStore(note) &&
			!aboutSurges(note) && !aboutSpace(note) && !aboutReservations(note) && !aboutLinks(note) && !aboutAfresh(note) &&
			!aboutStandby(note) && !aboutTakeovers(note) && !aboutFailover(note) && !aboutResidency(note) && !aboutEvacuation(note) && !aboutFollowing(note) && !aboutShapes(note) && !aboutGrowth(note) && !aboutTurnover(note) && note != everyHostFull && note != passedOverUnfit && note != declined
	}))
}

// everyHostFull is the note that TestHostsShortOfMemory must reach.
const everyHostFull = "found every host short of memory"

func TestHostsShortOfMemory(t *testing.T) {
	cover(t, seedsToRun(6), inTurn(memorySeeds, 0, alarmSeeds, agentSeeds, SocketSeeds), []string{everyHostFull})
}

func TestWakes(t *testing.T) {
	cover(t, seedsToRun(6), inTurn(wakeSeeds, 0, alarmSeeds, agentSeeds, deploySeeds, restoreSeeds, memorySeeds), required(t, aboutReservations))
}

// aboutReservations tells the notes that TestWakes must reach.
var aboutReservations = regexp.MustCompile(`reservation|with no commit`).MatchString

func TestNodesShortOfMemory(t *testing.T) {
	cover(t, seedsToRun(10), inTurn(nodeMemorySeeds, 0, alarmSeeds, agentSeeds, SocketSeeds, restoreSeeds, deploySeeds), nil)
}

func TestSockets(t *testing.T) {
	cover(t, seedsToRun(2), inTurn(SocketSeeds), slices.DeleteFunc(notesInSource(t, "internal/shard/outbox", "internal/gateway/sockets"), func(note string) bool {
		_, directed := rareBranches[note]
		return directed
	}))
}

func TestAlarms(t *testing.T) { cover(t, seedsToRun(3), inTurn(alarmSeeds), required(t, aboutAlarms)) }

// Each note of corePackages must be reached by one of the tests here, or by TestRareBranches.
var corePackages = []string{"internal/shard/directory", "internal/gateway", "internal/shard/home", "internal/shard/lead", "internal/shard", "test/sim"}

// aboutAlarms tells the notes that TestAlarms must reach.
func aboutAlarms(note string) bool { return strings.Contains(note, "alarm") }

func TestAgents(t *testing.T) { cover(t, seedsToRun(3), inTurn(agentSeeds), required(t, aboutAgents)) }

// aboutAgents tells the notes that TestAgents must reach.
var aboutAgents = regexp.MustCompile(`stream|its parts|its reader|a cycle|hook of a destroy`).MatchString

func TestFullDisks(t *testing.T) {
	cover(t, seedsToRun(4), inTurn(spaceSeeds, 0, alarmSeeds, 0, SocketSeeds), required(t, aboutSpace))
}

// aboutSpace tells the notes that TestFullDisks must reach.
func aboutSpace(note string) bool { return strings.Contains(note, "disk space") }

func TestDeploys(t *testing.T) {
	cover(t, seedsToRun(4), inTurn(deploySeeds), required(t, aboutDeploys))
}

// A third of these seeds have alarms, and a third sockets. A quarter as many again have deploys too.
func TestRestores(t *testing.T) {
	cover(t, seedsToRun(3), func(n uint64) []uint64 {
		seeds := inTurn(restoreSeeds, 0, alarmSeeds, SocketSeeds)(n)
		if n%4 == 3 {
			seeds = append(seeds, seeds[0]+deploySeeds)
		}
		return seeds
	}, required(t, aboutRestores))
}

func TestStartingAfresh(t *testing.T) {
	cover(t, seedsToRun(12), inTurn(afreshSeeds, 0, restoreSeeds, alarmSeeds, SocketSeeds, agentSeeds, longSeeds, deploySeeds+restoreSeeds), required(t, aboutAfresh))
}

// aboutAfresh tells the notes that TestStartingAfresh must reach.
func aboutAfresh(note string) bool { return strings.Contains(note, "afresh") }

// endedEarly is the note of a run whose history is not judged.
const endedEarly = "sim: store: ended at a loss that nobody witnessed"

func TestRealStore(t *testing.T) {
	seeds := min(seedsToRun(5), soakSeeds/10)
	reached, ran := cover(t, seeds, inTurn(storeSeeds, 0, 0, 0, alarmSeeds, SocketSeeds, agentSeeds, deploySeeds, restoreSeeds),
		required(t, func(note string) bool { return aboutTheStore(note) && note != endedEarly }))
	if early := reached[endedEarly]; early > 1+int(ran)/50 {
		t.Errorf("%d runs ended early, and were not judged", early)
	}
}

func TestSurges(t *testing.T) {
	cover(t, min(seedsToRun(20), soakSeeds/50), inTurn(surgeSeeds), required(t, aboutSurges))
}

func TestSingleLinks(t *testing.T) {
	const many = alarmSeeds + SocketSeeds + agentSeeds + deploySeeds + restoreSeeds
	cover(t, seedsToRun(4), inTurn(linkSeeds, 0, alarmSeeds, SocketSeeds, wakeSeeds, agentSeeds, deploySeeds, restoreSeeds, wakeSeeds, many, 0),
		required(t, aboutLinks))
}

// aboutLinks tells the notes that TestSingleLinks must reach.
func aboutLinks(note string) bool { return strings.Contains(note, "the turn of a deposed leader") }

// declined is the note that TestCallsThatWriteOnlyInSomeStates must reach.
const declined = "sim: a call that might have written was answered by a run that did not"

func TestCallsThatWriteOnlyInSomeStates(t *testing.T) {
	cover(t, seedsToRun(6), inTurn(conditionSeeds, 0, linkSeeds), []string{declined})
}

// Each of these seeds has a mixture of features that its number decides. The costly ones are the rarer.
func TestMixedFeatures(t *testing.T) { cover(t, seedsToRun(6), mixed(0), nil) }

// mixed numbers such seeds, which all have a base too.
func mixed(base uint64) func(uint64) []uint64 {
	oneIn := []struct{ feature, n uint64 }{
		{linkSeeds, 2}, {conditionSeeds, 2}, {alarmSeeds, 3}, {agentSeeds, 3}, {SocketSeeds, 4}, {deploySeeds, 4}, {restoreSeeds, 4}, {wakeSeeds, 4},
		{longSeeds, 5}, {handoverSeeds, 10}, {memorySeeds, 6}, {nodeMemorySeeds, 6}, {spaceSeeds, 6}, {storeSeeds, 20}, {surgeSeeds, 200},
		{afreshSeeds, 6},
	}
	return func(n uint64) []uint64 {
		seed, random := base+n, rand.New(rand.NewPCG(n, 0))
		for _, f := range oneIn {
			if random.Uint64N(f.n) == 0 {
				seed += f.feature
			}
		}
		if random.Uint64N(3) == 0 {
			return []uint64{seed, seed | shapeSeeds}
		}
		return []uint64{seed}
	}
}

// aboutSurges tells the notes that TestSurges must reach.
var aboutSurges = regexp.MustCompile(`overload|for admission|behind a queue`).MatchString

// aboutTheStore tells the notes that TestRealStore must reach.
func aboutTheStore(note string) bool { return strings.HasPrefix(note, "sim: store: ") }

// aboutDeploys tells the notes that TestDeploys must reach.
var aboutDeploys = regexp.MustCompile(`(newer|older) (host|datacenter)`).MatchString

// aboutRestores tells the notes that TestRestores must reach.
var aboutRestores = regexp.MustCompile(`restore\b|restored an actor|backup`).MatchString

// TestSeedsThatOnceFailed keeps them, though a seed takes another course once Berth or the simulator changes.
// They are grouped by symptom, and journal/bugs.md has the stories.
func TestSeedsThatOnceFailed(t *testing.T) {
	sweep(t, slices.Values([]uint64{
		21991232555610,                         // each question about a held actor waited for the disk by itself
		122,                                    // the refusals of a stopping actor made one slow handler look like many
		887510431432704002,                     // the check wanted a backup to have a write that a failover had left behind unanswered
		5478347643611960715,                    // a destroy that had been rolled back went on, and crashed its leader
		450377554930594027, 306244779963661483, // the check missed a recovery that refused a call at once
		3338595075096953621,                                                                                 // a release missed an actor that had failed over twice
		900737552019883135,                                                                                  // a suspicion that had ended cost a home its failover lease
		864708755000920461,                                                                                  // the check forgot, at a failover, that an operator had accepted a state
		5496151897869853133,                                                                                 // it wanted the copy of a holder that was named only after the failover
		5495167389286396388,                                                                                 // a task that was started again gave its steps other names
		166088515642142822,                                                                                  // the operator gave up on a large restore that was going well
		918736695807552883, 900861934274811782, 5517474933025708880, 865272941906946201, 396318005161194581, // a queue that no node has was timed
		927741661679305096,                       // a late reply crashed a gateway
		5477011707827699311,                      // calls that had waited for a copy were refused as overloaded
		5487094091015442464,                      // a datacenter was retired with a copy that it had taken after its last search
		5571603821741658850,                      // a cut-off home restored an actor that had failed over
		5494954495347435600, 5476940096837960180, // the check wanted a new copy for a replicated kind's read, with nowhere to put it
		865308200293474035,                      // it took a write that was only staged for state
		5503979458586915081, 878219695619000074, // the first page of a recovery or a restore erased the state
		5661957254906024608,                      // an actor with half of a state passed for one that had saved nothing
		2757329495629844884, 5621126821889084308, // the number of half an import was sent to the standby
		2621113266807413532,                    // the check took a Save under a hold for a wake
		5486021684927410378,                    // a task's reader got an empty result
		3170622271400915328,                    // the check took the end of a generation under a hold for a wake
		873698362072747236,                     // a failover did not ask a holder whose name had been taken back since
		873698366367711694,                     // it waited for a holder, though the former home was back
		918734362641318263,                     // two failovers amid restarts passed for a loss
		891733794035945168, 298382167013987964, // the checks did not foresee a hook that lacks a page, or a restore that is left unfinished
		864691248717246932, 308496711916858054, // nor a recovery in a deleted namespace, or a surge of lazy calls
		5496239997240009036, 5485950697707799694, // the operator of a retirement left a loss undeclared, and an import unfinished
		3170534137668831031, 3170534137668831919, // a replicated call failed, though an evacuated datacenter was in reach
		864691300261137822, 864691300261137786, // an actor that had only staged a write failed over, and passed for lost
		1649267441712, 1649267442090, // a home with a fast clock put a task off
		900737552019951997,    // a backup left out an actor whose new home had only just asked for a failover lease
		9570153510439715,      // a lone datacenter's deposed leader gave out a destroyed actor
		28, 61, 332, 347, 384, // a move was made twice
		24, 137, 227, 472, 804, 998, 2564, 2908, 3190, 4021, // the first fix of that was wrong
		551, 690, 716, 869, 1107, 1186, 1517, 1751, 1779, 2509, 509, 7176, // an old route failed a call during a cut
		60, 382, 641, 895, 1224, // a rejoin missed a declaration of loss
		114, 670, 788, 1843, 2340, // a declaration and a rejoin waited for each other
		984, 15647, 23885, 42865, 17593193364964, // a declaration left out a life
		18691697673402, 18691697673552, // a wrong clock had a backup replace newer state
		5962,                // a rejoin remembered a witness as empty
		7691,                // a move's copy was lost unreported
		35185372489700,      // the newest log was short of its own floor, and nobody took over
		36283883717859,      // an only replica erased itself
		45966, 52335, 84850, // a slow call that failed was run again and again
		65058, 75752, // a late question created an actor
		237, 560, 1599, // so did an attempt that its client had given up on
		21278,                                                              // a destroy reached the key's next actor
		10057,                                                              // a call followed its own caller's destroy into a cut
		100329,                                                             // a destroy did not know its own work
		27, 33, 534, 601, 805, 1056, 1118, 1850, 1946, 2476, 4585, 7301823, // the checker was wrong
		27039189950678131,                         // it forgot the write of a call that was answered as a read after a loss
		1125900907143111,                          // it forgot an attempt that outlived its call
		204, 6342, 18691704983694, 20890728237947, // the simulator was wrong
		35185372969084,                         // it took a host's report of a lost send for a handler's call
		1007310552, 1007310579, 17593193356450, // a burst of posts closed sockets
		864695527501646358, 864695527501646747, // reordered messages crawled
		864699925549037728, 864699925549037910, // the checker went by a connect that a recovery had undone
		21991232555561,                                 // a large message's post was taken for a late send's close
		35184372088856, 35184372089120, 35188667056253, // a shard was handed back in the middle of its rejoin
		35184372089161, 35184372089201, 35184372088985, // a voter that had missed seconds vouched for two old disks
		52776558134903,                     // a takeover committed a move that had been given up
		1000000320, 1000000376, 1000000545, // a message that was reported as failed was saved
		92000636, 19792301301927, // hosts that were killed from outside locked an innocent actor out for hours
		54201525202896874,                     // an empty datacenter took two replacements for lost
		14920377083977759,                     // a repeated destroy named an older actor
		50720471389427757,                     // the checker took a restore on an old disk for a new one
		72077389542317634, 103603686445630254, // a destroy skipped its hook, since every host was too old
		1444763574067936,                                           // the operator's last release came before a loss had shown
		9043483138659467,                                           // the checker expected no hold where damage had emptied every disk
		144116287587484357, 144115188075856964, 144116287587484994, // a release started nobody afresh
		31543893384440940,              // the simulator's backups were dated in 1970
		52776558133343, 18691697672331, // backups took each other's places
		17592186049831, // the simulator repeated a destroy that had been refused
		16232,          // it required a quorum to serve though one member had to stop for a late witness
	}))
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(36) {
		seed += []uint64{0, 0, 0, SocketSeeds, alarmSeeds, agentSeeds, restoreSeeds, storeSeeds, linkSeeds + conditionSeeds}[seed/4]
		once, again := Run(seed, nil), Run(seed, nil)
		if seed == 0 || seed == storeSeeds+28 {
			again = Run(seed, io.Discard) // tracing must change nothing
		}
		if once.Digest != again.Digest || !maps.Equal(once.Notes, again.Notes) {
			t.Errorf("seed %d took two different courses", seed)
		}
		if digests[once.Digest] {
			t.Errorf("seed %d has the digest of another", seed)
		}
		digests[once.Digest] = true
	}
}

func TestReplay(t *testing.T) {
	if *replay == math.MaxUint64 {
		t.Skip("name a seed with -seed")
	}
	trace := bufio.NewWriter(os.Stdout)
	outcome := Run(*replay, trace)
	if err := cmp.Or(trace.Flush(), outcome.Err); err != nil {
		t.Fatal(err)
	}
}

// maxRounds is how many times its usual seeds a test may run in search of something that it must find.
const maxRounds = 6

// sought is what a failure must say, if the code has been given a bug on purpose: see package mutants.
var sought = os.Getenv("BERTH_MUTANT_SAYS")

func showsMutant(failure error) bool {
	return sought != "" && strings.Contains(failure.Error(), sought)
}

// cover runs so many seeds, and requires that they reach some notes. It returns how many seeds reached each note, and how many it numbered.
//
// Any change to Berth draws every seed anew, and the usual seeds may then miss a note, or a mutant, by chance. So it goes on with
// further seeds for as long as something is missing. Those are judged like the rest, so going on can excuse no failure.
func cover(t *testing.T, seeds uint64, numbered func(n uint64) []uint64, notes []string) (reached map[string]int, ran uint64) {
	t.Helper()
	if *count != 0 {
		seeds, notes = *count, nil
	}
	reached = map[string]int{}
	missing, found := slices.Clone(notes), sought == ""
	for ran == 0 || ran < maxRounds*seeds && (!found || len(missing) > 0 && !t.Failed()) {
		round, failures := sweep(t, func(yield func(uint64) bool) {
			for n := *first + ran; n < *first+ran+seeds; n++ {
				if slices.ContainsFunc(numbered(n), func(seed uint64) bool { return !yield(seed) }) {
					return
				}
			}
		})
		for note, n := range round {
			reached[note] += n
		}
		ran, missing = ran+seeds, slices.DeleteFunc(missing, func(note string) bool { return reached[note] > 0 })
		found = found || slices.ContainsFunc(failures, showsMutant)
	}
	for _, note := range notes {
		t.Logf("%6d seeds: %s", reached[note], note)
	}
	if len(missing) > 0 && !t.Failed() {
		t.Errorf("no seed reached %q", missing)
	}
	return reached, ran
}

// sweep runs seeds on all cores, until a few have failed, and counts those that reached each note.
func sweep(t *testing.T, seeds iter.Seq[uint64]) (reached map[string]int, failures []error) {
	t.Helper()
	var (
		mu       sync.Mutex
		workers  sync.WaitGroup
		ran, ops int
	)
	reached = map[string]int{}
	todo := make(chan uint64)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := range todo {
				outcome := Run(seed, nil)
				mu.Lock()
				ran, ops = ran+1, ops+outcome.Ops
				for note := range outcome.Notes {
					reached[note]++
				}
				if outcome.Err != nil {
					failures = append(failures, fmt.Errorf("seed %d: %w", seed, outcome.Err))
					t.Error(failures[len(failures)-1])
				}
				mu.Unlock()
			}
		})
	}
	for seed := range seeds {
		todo <- seed
		mu.Lock()
		enough := len(failures) >= *maxReports || slices.ContainsFunc(failures, showsMutant)
		mu.Unlock()
		if enough {
			break
		}
	}
	close(todo)
	workers.Wait()
	t.Logf("%d seeds, %d operations, %d failed, %d ended early", ran, ops, len(failures), reached[endedEarly])
	if early := reached[endedEarly]; early > 3+ran/10 {
		t.Errorf("%d of %d runs ended early, and were not judged", early, ran)
	}
	return reached, failures
}

// notesInSource reads the code, so that a new branch cannot be left off a list.
func notesInSource(t *testing.T, packages ...string) []string {
	t.Helper()
	call := regexp.MustCompile(`\.[Nn]ote\((?:"([^"]+)"|event\.(\w+))\)`)
	events, err := os.ReadFile("../../internal/base/event/event.go")
	if err != nil {
		t.Fatal(err)
	}
	named := map[string]string{}
	for _, match := range regexp.MustCompile(`(\w+) +Name = "(.+)"`).FindAllStringSubmatch(string(events), -1) {
		named[match[1]] = match[2]
	}
	var notes []string
	for _, pkg := range packages {
		paths, err := filepath.Glob(filepath.Join("../..", pkg, "*.go"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no source of %s: %v", pkg, err)
		}
		for _, path := range slices.DeleteFunc(paths, func(p string) bool { return strings.HasSuffix(p, "_test.go") }) {
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range call.FindAllSubmatch(source, -1) {
				notes = append(notes, string(match[1])+named[string(match[2])])
			}
		}
	}
	slices.Sort(notes)
	return slices.Compact(notes)
}
