//go:build linux

package main

import (
	_ "embed"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

//go:embed PROMISES.md
var promisesPage string

// promises returns their ids, in the order of the page.
func promises() (ids []string) {
	for _, match := range regexp.MustCompile(`(?m)^- \*\*([A-Z]\d+)\.\*\*`).FindAllStringSubmatch(promisesPage, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

const (
	withCuts    = "faults cut cutrestart chaos mayhem rebuild storms vouch"
	withBackups = "backup unheld founders movedbackup leftover twolosses thawed newest arrivals"
	withUpgrade = "upgrade upgradecargo upgradeincut upgradespread"
	withStories = "stories short shortuncopied"
	withTasks   = "tasks lazytasks failovertasks"
	withArchive = "archived lazysqlarchived failoverarchived"
	withOutages = "failover failovertasks"

	// safety names the checks that fail on a fork, a lost write or a wrong answer.
	safety = "K1 K4 A1 A3 X2 X3 X4 X7 X8 D1 D2 D8 E2 E5 E6 R9"

	withDeclare = "destroyed catchup seeding again upgrade resident"
	withCopies  = withDeclare + " takenback copiedrewind copiedtwodisks copiedlosses copiedlatedisk copiedstalevoter copiedvouch copiedfences"
	withLosses  = "rewind twodisks vouch latedisk losses stalevoter backup lose1 lose2 zombie oldepoch unheld afresh lostfences founders leftover twolosses thawed newest arrivals orphans past pastof1 pastof4 pastof5"
)

// testedBy names the scenarios that put a promise to the test. Every run tests one that is not listed.
var testedBy = map[string]string{
	"K3": "calm", "K7": "calm", "A4": withLosses + " " + withCopies, "X9": "calm",
	"D3": "second latedisk onedisk", "D4": withLosses + " " + withCopies, "D5": withLosses + " " + withCopies, "D6": withLosses, "D7": withLosses, "D12": "latewrites encodings",
	"E12": "overload", "E13": "locks fulllocks browser lostfences", "E14": "breaks cutrequests",
	"C1": "faults cut cutrestart", "C2": "cut cutrestart", "C3": withCuts, "C4": "faults cut cutrestart vouch", "C5": "faults cut lose1 lose2", "C6": "faults cut cutrestart storms",
	"R1": "faults second cutrestart corrupt", "R2": "second cutrestart secondof4", "R3": "power second latedisk", "R4": "rewind twodisks losses stalevoter oldepoch past pastof1 pastof4 pastof5",
	"R5": "vouch second cutrestart latedisk onedisk", "R6": "vouch", "R7": "faults hostkills blinks", "R10": "routine", "R11": "fulldisk fulllocks fullwake",
	"L4": "refused3 refused4", "L1": "lose1 lose2 zombie backup refused3 refused4", "L2": "lose1 lose2 zombie backup", "L3": "lose1 lose2 zombie backup",
	"B1": withBackups + " backups", "B2": withBackups + " backups", "B3": withBackups + " backups", "B4": withBackups, "B5": withBackups, "B6": "backup unheld",
	"B7": "unheld founders leftover oldepoch lose1 lose2 zombie", "B8": "unheld founders movedbackup leftover", "B9": "afresh orphans", "B10": "twolosses",
	"B11": "thawed newest arrivals", "B12": "arrivals",
	"H3": "routine oldhosts", "H4": "tenants poisonstream", "H6": "flushes",
	"S1": "tenants keys", "S2": "tenants", "S3": "tenants hostile", "S4": "tenants", "S5": "tenants revoked minority missedblocks", "S6": "hostile", "S7": "hostile", "S8": "hostile longkeys", "S9": "tenants",
	"X10": "losses copiedlosses", "R12": "destroyed again", "R13": "", "B13": "restoredthere",
	"D13": "rules", "D14": "rules", "E15": "rules", "E16": "rules", "E17": "rules", "W7": "rules", "W8": "rules", "W9": "rules", "H7": "rules",
	"Y1": withCopies, "Y2": withCopies + " copiedmayhem copiedfaults", "Y3": withDeclare + " takenback justarrived", "Y4": withDeclare, "Y5": withDeclare + " takenback", "Y6": "takenback",
	"Y7": "catchup seeding copiedfaults", "Y8": "destroyed catchup again copiedfaults", "Y9": withCopies, "Y10": withCopies, "Y11": "seeding", "Y12": withDeclare, "Y13": "catchup again seeding takenback", "Y14": withDeclare, "Y15": "resident",
	"U1": withUpgrade, "U2": withUpgrade, "U3": withUpgrade, "U4": withUpgrade,
	"E18": "cargo upgradecargo", "Y16": "tasks live sized", "U5": "",
	"T5": "live", "W10": "live", "W11": "live", "W12": "live", "W13": "live",
	"J1": withTasks, "J2": withTasks, "J3": withTasks, "J4": withTasks, "J5": withTasks, "J6": withTasks, "J7": withTasks, "J8": "tasks",
	"O1": withTasks, "O2": withTasks, "O3": withTasks, "O4": withTasks,
	"G1": "sized", "G2": "sized", "G3": "grown", "G4": "grown revoted", "G5": "grown revoted",
	"F1": withOutages, "F2": withOutages, "F3": withOutages, "F4": withOutages, "F5": withOutages, "F6": withOutages, "F7": withOutages, "F8": withOutages, "F9": withOutages,
	"V1": "evacuated", "V2": "evacuated", "V3": "evacuated", "V4": "retired", "M1": "lazy", "M2": "lazy lazytasks", "M3": "bulk lazybulk", "M4": "lazysql lazysqlawaited", "H8": "rules",
	"M7": "lazysqlawaited", "H9": "", "U6": "upgrade",
	"I1": "imported", "I2": "imported", "I3": "imported", "I4": "imported", "I5": "imported", "N1": "erased", "N2": "erased", "N3": "erased",
	"N4": "erased", "B14": withOutages, "F10": "failover", "D15": "thawed arrivals",
	"B15": "overwritten lazyoverwritten", "Y19": "halfrecovered", "Y20": "blackout", "Y21": "catchup cut", "F12": "failoverpair", "F14": "failoverhosts", "B16": "failoverdiscard",
	"K10": withStories, "T6": withStories, "T7": withStories, "W14": withStories, "W15": withStories, "W16": withStories, "W17": withStories, "H10": withStories,
	"Y22": "upgradespread", "V7": "following", "Y23": withDeclare,
	"P1": withArchive, "P2": withArchive, "P3": withArchive, "P4": withArchive, "P5": withArchive, "P6": withArchive, "P7": "", "P8": "archivedloss",
	"E20": "", "E21": "", "F13": "", "M9": "",
	"E19": "", "C7": "", "Y17": "", "Y18": "", "M8": "", "F11": "", "V5": "", "V6": "", "M5": "", "M6": "", "I6": "",
}

// showsAs lists other checks that fail when a promise is broken. Some promises have no check of their own.
var showsAs = map[string]string{
	"K2": "K1", "A2": "X7 X8", "A4": "K1 K8 A1 A3 X7 X8", "X1": "X2 X3 X7 E4", "C3": "K1 K4", "D3": "D1 D2 D4", "D10": "D1 D2 D4", "D11": "D1 K4 X2",
	"E8": "E9 A3", "B1": "B2 D5", "B5": "D5 D9 T1 X4", "L4": "L1 D1 D8", "S3": "R9", "S8": "R9",
	"X10": "X7 X8", "H7": "H1", "Y3": "D2 D4 D5", "Y4": "D9 L2", "Y5": "E5 E6 E11 T1", "Y7": "C1", "Y13": "Y1 Y3", "Y14": "Y1 Y3", "U2": "D1 E4 U1", "U4": safety,
	"G2": safety + " C1 C4 C5 C6 R3 R8 Y1 Y3 Y6", "G5": safety + " K8",
	"F2": "Y10 D1 E5 E6 E11", "F4": "K4 X2 X3 X4", "F7": "T1 J5 W1 W4 W5", "F9": "C1 E2", "V2": safety + " Y1 Y10", "V4": safety + " V1 Y1 Y3 Y4 Y10", "M1": "D9", "M2": safety + " E4 R8 Y1", "M3": "D9 D1 E4", "M4": "D9 D1 E4", "H8": "H1", "I4": "D1 K5", "I5": "I1 I2", "N2": safety,
	"H10": "D1 D2 D4", "V7": safety + " T1", "Y23": safety + " Y1 Y3 Y4 Y11 Y12", "Y22": "Y1 Y3 Y4 Y14", "M7": "D9 D1 E4", "H9": "H1", "F10": "Y10 D1 F2", "D15": "B11 B12",
	"P3": "P1", "P8": "B2 B4 D4 D5 D9", "B15": "D9", "F14": "F2 F5", "B16": "Y1 Y3 Y4", "Y19": "D6 D9 R8", "Y20": "Y14", "Y21": "Y7 C1", "F12": "Y10 D1 F2 K4 X2 X3 X4 E5 E6 E11",
}

// givenUp says which part of a promise Berth no longer keeps, and for which fix. The scenarios hold that case to the new behaviour.
var givenUp = map[string]string{
	"D4": "`restored-actor-unusable`, if a kind has no hook for lost state: once an operator has restored the actor, or has released the datacenter that had the loss, it serves that older state untold",
	"D6": "the same fix as D4, in the same case: such an actor no longer answers `state_lost`",
	"R2": "`two-old-disks` and `rejecting-firewall`, if in a cut the second node is down for over 3 s: the shard waits for the heal or for `dc vouch` (known issue `cut-off-home-stops`)",
	"R3": "`one-bad-disk`, if a voter stays off after a power cut, or dies as the third node returns: the shard waits for it or for `dc vouch --off` (known issue `two-dead-nodes`)",
	"C1": "`one-bad-disk` and `two-old-disks`, if during the cut a voter is missing beside a restart, or two nodes restart together: the shard waits for the heal or for `dc vouch` (known issue `cut-off-home-stops`). " +
		"And for `minority-misses-revocation`, if two of its nodes are silent and shard 0 has no leader there: after 5 s it refuses all tenants, also on shards that have a majority (known issue `slow-disks-refuse-tenants`)",
	"C2": "the same fixes as C1, in the same cases; and for `nodes-make-each-other-current`, if it has had no leader at all for 5 s: it may refuse tenants for 3 s after it elects one",
	"C5": "`minority-misses-revocation`, if a datacenter of the majority has two silent nodes and no leader of shard 0: it refuses all tenants, unless the other datacenters that count are a majority by themselves",
	"R5": "`one-bad-disk`, if the voters that are off, empty or not yet refilled make a majority: a vouch does not end the wait in a cut; and for `minority-misses-revocation`, as C1",
	"R8": "the same fixes as R4 and L2: an actor that is held needs an operator, though the faults have ended",
	"K7": "`rollback-loses-fence`, for 23 s after a shard has rejoined: a get-or-create that creates is refused once, and takes one more backoff of its client",
	"B3": "`clocks-order-backups`, if after a vouch for old disks the clocks contradict the order of two states: the restore leaves that actor as it is, names it and fails; " +
		"and for imports, which make new actors from another cluster's file once the operator has confirmed that",
	"B4": "`only-copy-erased`, if an operator asks for `restore --overwrite`: that replaces the state of the actors that it names, though they have lost nothing or have written since",
	"R4": "`read-blocks-restore`, if all of a shard's disks are empty: its actors are held until a restore or `restore release`; " +
		"for `leftover-copy-prevents-hold`, which holds them after any reported loss in a datacenter that has ever had more than three nodes; and for `one-bad-disk`, as R3. " +
		"With the standby on, an actor may be served no sooner than 30 s after its last write before the loss (known issue `recovery-waits-for-receipts`)",
	"L2": "`hold-comes-too-late`, after every declaration: the actors are held until a restore or `restore release`",
	"X9": "`resent-request-told-no`, in a browser: a call whose actor is destroyed just before it arrives fails with the retryable `stale_actor`, and does not go on to the key's next actor",
	"Y7": "`overload-starves-the-copy`, if writers outrun the copy: their saves wait, and a cut that begins then holds them for up to a second (Y21)",
	"H1": "`inner-call-wrong-receipt`, if two runs of an alarm, a step or a hook send different bodies: those are two calls, and each takes effect once (known issue `inner-retry-is-guessed`)",
	"H4": "`innocent-quarantine`, if work is real poison: its quarantine is short, and it may kill one more host each time that one ends (known issue `task-kills-its-neighbours`)",
}

// A result is one line of a summary, which is the name of a run and the last line that it printed.
type result struct {
	name, word, scenario string
	numbers              map[string]int // requests, faults and the like, and the violations of each item
}

func parseResult(line string) result {
	name, rest, _ := strings.Cut(line, ": ")
	word, rest, _ := strings.Cut(strings.TrimSpace(rest), " ")
	r := result{name: name, word: word, numbers: map[string]int{}}
	r.scenario, _, _ = strings.Cut(name, "-")
	for field := range strings.FieldsSeq(rest) {
		key, value, _ := strings.Cut(field, "=")
		if n, err := strconv.Atoi(value); err == nil && word != "ERROR" {
			r.numbers[key] = n
		}
	}
	return r
}

// verdictOf judges one promise by the runs that were made.
func verdictOf(id string, runs []result) (word, detail string, tested []result) {
	scenarios, listed := testedBy[id]
	var broke, details []string
	notes := map[string]int{}
	for _, r := range runs {
		tests, violations := !listed || slices.Contains(strings.Fields(scenarios), r.scenario), r.numbers[id]+r.numbers[id+"-late"]
		tests = tests || id == "U4" && (strings.HasSuffix(r.name, "-mixed") || strings.HasSuffix(r.name, "-split") || strings.HasSuffix(r.name, "-newhosts")) || id == "U2" && strings.HasSuffix(r.name, "-finished")
		for _, other := range strings.Fields(showsAs[id]) {
			if tests {
				violations += r.numbers[other] + r.numbers[other+"-late"]
			}
		}
		if tests || violations > 0 {
			tested = append(tested, r)
		}
		if violations > 0 {
			broke = append(broke, fmt.Sprintf("%s (%d)", r.name, violations))
		}
		for item, n := range r.numbers {
			if of, note, is := strings.Cut(strings.Trim(item, "()"), ","); is && strings.TrimSuffix(of, "-late") == id {
				notes[note] += n
			}
		}
	}
	switch {
	case broke != nil:
		word, details = "**broken**", []string{"In " + strings.Join(broke, ", ") + "."}
	case givenUp[id] != "":
		word = "given up in part"
	case tested == nil:
		word = "not checked"
	case len(notes) > 0:
		word = "held, with notes"
	default:
		word = "held"
	}
	if givenUp[id] != "" {
		details = append(details, "Given up for "+givenUp[id]+".")
	}
	if showsAs[id] != "" {
		details = append(details, "Broken if any of these is: "+strings.ReplaceAll(showsAs[id], " ", ", ")+".")
	}
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		details = append(details, fmt.Sprintf("`%s`: %d.", note, notes[note]))
	}
	return word, strings.Join(details, " "), tested
}

func total(runs []result, of string) (sum int) {
	for _, r := range runs {
		sum += r.numbers[of]
	}
	return sum
}

// summarize writes a verdict for each promise, as Markdown. It returns 1 if one was broken, or else 2 if a run could not be made.
func summarize(out io.Writer, summary string) (status int) {
	var runs []result
	var unmade []string
	passed, load := 0, 0
	for _, line := range slices.Sorted(strings.Lines(summary)) {
		switch r := parseResult(line); r.word {
		case "PASS":
			runs, passed, load = append(runs, r), passed+1, max(load, r.numbers["load"])
		case "FAIL":
			runs, status, load = append(runs, r), 1, max(load, r.numbers["load"])
		default:
			unmade = append(unmade, r.name)
		}
	}
	fmt.Fprintf(out, "%d of %d runs passed, with %d requests, %d runs of handlers and %d faults, at a load average of up to %d.\n",
		passed, len(runs)+len(unmade), total(runs, "requests"), total(runs, "executions"), total(runs, "faults"), load)
	if unmade != nil {
		fmt.Fprintf(out, "These could not be made, and count for nothing: %s.\n", strings.Join(unmade, ", "))
	}
	table, byWord := "| Promise | Verdict | Runs | Requests | Faults | |\n|---|---|--:|--:|--:|---|\n", map[string][]string{}
	for _, id := range promises() {
		word, detail, tested := verdictOf(id, runs)
		byWord[word] = append(byWord[word], id)
		table += fmt.Sprintf("| %s | %s | %d | %d | %d | %s |\n", id, word, len(tested), total(tested, "requests"), total(tested, "faults"), detail)
	}
	fmt.Fprintln(out)
	for _, word := range slices.Sorted(maps.Keys(byWord)) {
		fmt.Fprintf(out, "- %s, %d: %s\n", word, len(byWord[word]), strings.Join(byWord[word], ", "))
	}
	fmt.Fprint(out, "\n", table)
	if status == 0 && (unmade != nil || runs == nil) {
		return 2
	}
	return status
}
