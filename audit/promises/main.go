//go:build linux

// Promises holds a `berth dev` to PROMISES.md from the outside. See the README.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

var cleanUp = func() {}

// must ends a run that could not be carried out, which is not a verdict.
func must(err error) {
	if err != nil {
		fmt.Println("ERROR", strings.TrimSpace(err.Error()))
		cleanUp()
		os.Exit(2)
	}
}

func main() {
	var (
		berth    = flag.String("berth", "berth", "the product's binary")
		host     = flag.String("host", "audit-host", "the binary built from host/main.go, host/host.mjs or host/host.py")
		old      = flag.String("old", "", "for -stage and the scenario upgrade, a folder with the last release's berth and audit-host")
		stage    = flag.String("stage", "", "play the scenario at this stage of an upgrade: mixed, split, newhosts or finished")
		port     = flag.Int("port", 18000, "the first of 500 ports")
		seed     = flag.Uint64("seed", 1, "fixes the schedule of faults")
		shards   = flag.Int("shards", 6, "in each datacenter")
		trip     = flag.Duration("local-trip", 0, "a round trip to add inside each datacenter; not with an upgrade")
		duration = flag.Duration("duration", 0, "of the scenario's main part; default: its own")
		scenario = flag.String("scenario", "chaos", strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
		timed    = flag.Bool("timed", true, "also fail on what a busy machine can break; only the short scenarios can do without")
		out      = flag.String("out", "", "a new folder for the record and logs; default: a temporary one")
		recheck  = flag.String("check", "", "only check this record.json.gz again")
		key      = flag.String("key", "", "with -check, print all that befell this name/key")
		examples = flag.Int("examples", 3, "how many violations of each promise to print")
		summary  = flag.String("summary", "", "only print a verdict for each promise, from this summary of run-all")
	)
	flag.Parse()
	if *summary != "" {
		lines, err := os.ReadFile(*summary)
		must(err)
		os.Exit(summarize(os.Stdout, string(lines)))
	}
	if *recheck != "" {
		rec, err := load(*recheck)
		if must(err); *key != "" {
			story(rec, *key)
			return
		}
		os.Exit(report(check(rec), *examples))
	}
	s, known := scenarios[*scenario]
	if !known {
		must(fmt.Errorf("no scenario %q", *scenario))
	}
	if *scenario == "blinks" {
		os.Setenv("AUDIT_LIMIT_MS", "700")
	}
	if strings.HasSuffix(*scenario, "tasks") { // in other scenarios the kinds stay as those of a program that uses none
		os.Setenv("AUDIT_TASKS", "1")
	}
	if strings.HasSuffix(*scenario, "live") {
		os.Setenv("AUDIT_LIVE", "1")
	}
	if strings.Contains(*scenario, "failover") || *scenario == "upgrade" {
		os.Setenv("AUDIT_FAILOVER", "1")
	}
	if strings.Contains(*scenario, "lazy") {
		os.Setenv("AUDIT_LAZY", "1")
		os.Setenv("BERTH_HOST_CACHE", "1MiB")
	}
	if usesSQL(*scenario) {
		os.Setenv("AUDIT_SQL", *scenario)
	}
	if *scenario == "following" {
		os.Setenv("AUDIT_FOLLOW", "1")
	}
	if hasStories(*scenario) {
		os.Setenv("AUDIT_STORIES", "1")
	}
	if nodes := map[string]int{"pastof1": 1, "pastof4": 4, "pastof5": 5, "secondof4": 4}[*scenario]; nodes != 0 {
		nodesPerDC, rebuildAfter = nodes, "5m"
	}
	if *scenario == "browser" {
		os.Setenv("AUDIT_BROWSER", "1")
	}
	if *scenario == "slowhooks" || *scenario == "skippedhooks" {
		os.Setenv("AUDIT_LIMIT_MS", "10000")
	}
	if *scenario == "rebuild" || *scenario == "leftover" { // dead nodes' replicas move within seconds
		nodesPerDC, rebuildAfter = 4, "2s"
	}
	if *scenario == "deposed" { // so that the first node leads, and the second follows it
		*shards = 1
	}
	if *scenario == "thawed" || *scenario == "newest" { // one leader, and a backup that reads one actor after another
		*shards = 1
	}
	if *scenario == "orphans" { // so that a datacenter takes seconds to catch up
		*shards = 2
	}
	if *scenario == "minority" {
		nodesPerDC, rebuildAfter, *shards = 5, "5m", 8
	}
	if *scenario == "refused4" {
		nodesPerDC, rebuildAfter = 4, "5m"
	}
	dcs = slices.Clone(allDCs[:founded(*scenario, *seed)])
	dir, _ := filepath.Abs(cmp.Or(*out, filepath.Join(os.TempDir(), fmt.Sprint("audit-", os.Getpid()))))
	must(os.Mkdir(dir, 0o755))
	fmt.Println("the record and logs go to", dir)
	r := &run{berth: *berth, host: *host, dir: dir, shards: *shards, localTrip: *trip, rng: rand.New(rand.NewPCG(*seed, 0)),
		rec: Record{Scenario: *scenario, Seed: *seed, Untimed: !*timed, TypeScript: strings.HasSuffix(*host, ".mjs"), Lost: map[string]T{}, Listings: map[string][]string{}, Seen: map[string][]string{}}}
	if strings.HasPrefix(*scenario, "upgrade") || *stage != "" {
		r.releases = &releases{installed: dir + "/berth", berth: *berth, oldBerth: *old + "/berth", oldHost: *old + "/audit-host"}
		if *stage == "newhosts" {
			r.releases.upgraded.Store("", true) // the bridges to the clients
		}
	}
	cleanUp = sync.OnceFunc(r.stop)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { must(fmt.Errorf("%v", <-signals)) }()
	r.start(*port, dcs)
	r.upgradeUntil(*stage)
	s.run(r, cmp.Or(*duration, s.lasts))
	if r.finish(); r.afterSweep != nil {
		r.afterSweep()
	}
	cleanUp()
	r.mu.Lock()
	must(r.rec.save(dir + "/record.json.gz"))
	os.Exit(report(check(&r.rec), *examples))
}

func report(v *verdict, examples int) (status int) {
	fmt.Println(strings.Join(v.table, "\n"))
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Printf("%8d %s\n", v.counts[name], name)
	}
	for _, p := range v.Problems {
		fmt.Println("status:", p)
	}
	word, items := "PASS", ""
	for _, item := range slices.Sorted(maps.Keys(v.broken)) {
		all := v.broken[item]
		for _, why := range all[:min(len(all), examples)] {
			fmt.Printf("%s: %s\n", item, why)
		}
		if items += fmt.Sprintf(" %s=%d", item, len(all)); !strings.HasPrefix(item, "(") { // those in parentheses are only notes
			word, status = "FAIL", 1
		}
	}
	faults := len(groupBy(v.Faults, func(f *Fault) (*Fault, bool) {
		return f, f.Verb != "berth" && f.Verb != "freeze" && f.Verb != "snapshot"
	}))
	fmt.Printf("%s scenario=%s seed=%d requests=%d executions=%d faults=%d load=%.0f stalls=%d%s\n", word, v.Scenario+map[bool]string{true: "/ts"}[v.TypeScript], v.Seed, len(v.Attempts), len(v.Execs),
		faults, slices.Max(append(v.Load, 0)), len(v.Stalls), items)
	return status
}

// story prints the faults, and one key's requests, sockets and executions, in order.
func story(r *Record, key string) {
	var lines []string
	add := func(at T, line string) { lines = append(lines, fmt.Sprintf("%012.3f %s", at.Seconds(), line)) }
	for _, f := range r.Faults {
		add(f.From, fmt.Sprintf("FAULT %s %s, for %v", f.Verb, f.Name, (f.To-f.From).Round(ms)))
	}
	for _, a := range r.Attempts {
		if a.Key == key {
			add(a.Sent, a.String())
		}
	}
	for _, e := range r.Execs {
		if e.Key == key {
			add(e.At, "    "+e.String())
		}
	}
	for _, s := range r.Sockets {
		if s.Key == key {
			add(s.Closed, s.String())
		}
	}
	slices.Sort(lines)
	fmt.Println(strings.Join(lines, "\n"))
}

func (a *Attempt) String() string {
	s := fmt.Sprintf("op %d %s %s", a.Op, a.Kind, strings.Replace(a.Key, longPrefix, "…", 1))
	for _, f := range [][2]string{{"pin", a.Pin}, {"to", a.To}, {"place", a.Place}, {"name", a.Name}, {"keyed", map[bool]string{true: "yes"}[a.Keyed]},
		{"asks", map[bool]string{true: replicated}[a.Replicated]}, {"got", a.Durability},
		{"timeout", strings.TrimPrefix(a.Timeout.Round(ms).String(), "0s")}, {"pad", strings.TrimPrefix(fmt.Sprint(a.Pad), "0")}} {
		if f[1] != "" {
			s += " " + f[0] + "=" + f[1]
		}
	}
	s += fmt.Sprintf(" at %s %.3f..%.3f: %s %s id=%s home=%s gen=%d", strings.Replace(a.Node, "sdk", a.DC+"-sdk", 1), a.Sent.Seconds(), a.Done.Seconds(), a.Outcome, a.Code, a.ID, a.Home, a.Gen)
	if a.Began != 0 {
		s += fmt.Sprintf(" client=%.3f..%.3f", a.Began.Seconds(), a.Ended.Seconds())
	}
	if a.Reply != nil {
		s += fmt.Sprintf(" n=%d head=%s host=%s", a.Reply.N, a.Reply.Head, a.Reply.Host)
	}
	return strings.TrimSpace(s + " " + a.Detail)
}

func (e *Exec) String() string {
	s := fmt.Sprintf("%s of %s (%s) ran at %.3f on %s/%d: op=%d gen=%d n=%d %s->%s %s", e.What, e.Key, e.ID, e.At.Seconds(), e.Host, e.Pid, e.Op, e.Gen, e.N, e.Parent, e.Head, e.Name)
	if e.Due != 0 {
		s += fmt.Sprintf(" due=%.3f", e.Due.Seconds())
	}
	if e.Batch != nil {
		s += fmt.Sprint(" batch=", e.Batch)
	}
	if e.Seq != 0 {
		s += fmt.Sprint(" seq=", e.Seq)
	}
	return strings.TrimSpace(s + map[bool]string{true: " backup"}[e.Backup])
}

func (s *Socket) String() string {
	return fmt.Sprintf("%s to %s (%s) at %s %.3f..%.3f: sent %d, got %d, drained=%v, closed with %d %s", s.Name, s.Key, s.ID, s.Node,
		s.Opened.Seconds(), s.Closed.Seconds(), s.Sent, len(s.Got), s.Drained, s.Code, s.Reason)
}
