// Command audit checks Berth's promises from the outside.
//
// It was written from the documents alone, and shares no code with Berth's own checkers. It drives the berth
// command as a user would, hosts an actor that logs every execution, records what clients send and get back while
// things fail, and then checks that record. See PROMISES.md, journal/audit.md, journal/audit-second.md and journal/audit-old-disks.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// scenarioRate lets several clusters share a machine.
const scenarioRate = 100

type options struct {
	seed    uint64
	nodes   int // in each datacenter
	rounds  int
	rate    int           // requests a second from each datacenter
	cut     time.Duration // of the first round
	port    int
	ending  string
	berth   string
	timed   bool
	churn   bool
	standby bool // leave the namespace's copy on, as it is by default

	scenario string // to play, instead of rounds of faults
}

func main() {
	hostIfAsked()
	if len(os.Args) > 1 && farSteps[os.Args[1]] != nil {
		if err := farSteps[os.Args[1]](os.Args[2:]); err != nil {
			log.Fatal(err)
		}
		return
	}
	var o options
	flag.Uint64Var(&o.seed, "seed", 0, "picks the faults and the load (default: a fresh one)")
	flag.IntVar(&o.nodes, "nodes-per-dc", 3, "1 or 3")
	flag.IntVar(&o.rounds, "rounds", 8, "rounds of faults, of about 12 s each")
	flag.IntVar(&o.rate, "rate", 400, "requests a second from each datacenter; in a scenario the default is 100")
	flag.DurationVar(&o.cut, "cut", 12*time.Second, "how long the first round cuts a datacenter off")
	flag.IntVar(&o.port, "port", 23000, "the first of 500 ports")
	flag.StringVar(&o.ending, "ending", "any", "heal, lose (two datacenters), or any")
	flag.StringVar(&o.berth, "berth", "", "the berth binary (default: build it)")
	flag.BoolVar(&o.timed, "timed", true, "also check the promises that a busy machine can break")
	// Churn also checks that moving replicas fails no call. It is off by default because it cannot run with one node in each datacenter.
	// Turn it on after changing how replicas move. What it adds was not measured by itself; journal/audit-second.md has its runs.
	flag.BoolVar(&o.churn, "churn", false, "also add and remove a node in each round")
	// The standby holds the default namespace to the same rules, and requires that a lost datacenter's actors need no release. It is off by default
	// because it hides the holds that the other endings check. Turn it on after changing how copies are recovered (journal/audit-promises.md).
	flag.BoolVar(&o.standby, "standby", false, "leave the standby copy on; the ending 'lose' then loses one datacenter")
	flag.StringVar(&o.scenario, "scenario", "", "play this scenario instead of rounds of faults: see scenarios.go")
	pattern := flag.String("scenarios", "", "play each scenario whose name matches this regular expression, such as '.', with a fresh seed")
	parallel := flag.Int("parallel", 3, "how many of those at a time, each on 500 ports")
	repeats := flag.Int("repeat", 1, "how many times each")
	again := flag.String("check", "", "check this kept record.json, and run nothing")
	flag.Parse()
	if o.seed == 0 {
		o.seed = 1 + rand.Uint64N(1e9)
	}
	rateGiven := false
	flag.Visit(func(f *flag.Flag) { rateGiven = rateGiven || f.Name == "rate" })
	if !rateGiven && o.scenario+*pattern != "" {
		o.rate = scenarioRate
	}
	log.SetFlags(log.Ltime)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var err error
	switch {
	case *again != "":
		err = recheck(*again, o.timed)
	case *pattern != "":
		s := suite{options: o, parallel: *parallel, repeats: *repeats}
		if s.self, err = os.Executable(); err == nil {
			err = s.run(ctx, *pattern, os.Stdout)
		}
	default:
		err = audit(ctx, o, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// audit runs and checks one seed. If that fails, it keeps the record and the logs.
func audit(ctx context.Context, o options, out io.Writer) error {
	if o.nodes != 1 && o.nodes != 3 || o.ending != "heal" && o.ending != "lose" && o.ending != "any" {
		return errors.New("-nodes-per-dc must be 1 or 3, and -ending heal, lose or any")
	}
	if o.churn && o.nodes == 1 {
		return errors.New("a datacenter of one node cannot grow")
	}
	trouble := (*saboteur).sabotage
	if sc, ok := findScenario(o.scenario); ok {
		o.nodes, trouble = sc.nodes, sc.perform
		fmt.Fprintf(out, "go run ./audit -scenario %s -seed %d -rate %d\n", o.scenario, o.seed, o.rate)
	} else if o.scenario != "" {
		return fmt.Errorf("there is no scenario %q", o.scenario)
	} else {
		fmt.Fprintf(out, "go run ./audit -seed %d -nodes-per-dc %d -rounds %d -rate %d -cut %v -ending %s -churn=%t -standby=%t\n",
			o.seed, o.nodes, o.rounds, o.rate, o.cut, o.ending, o.churn, o.standby)
	}
	dir, err := os.MkdirTemp("", "berth-audit-")
	if err != nil {
		return err
	}
	r, err := run(ctx, o, dir, trouble)
	if r != nil {
		err = errors.Join(err, report(out, r, o.timed))
	}
	if err == nil {
		return os.RemoveAll(dir)
	}
	if r != nil {
		err = errors.Join(err, r.save(filepath.Join(dir, "record.json")))
	}
	return errors.Join(fmt.Errorf("seed %d, kept in %s: %w", o.seed, dir, err), os.RemoveAll(filepath.Join(dir, "cluster", "nodes")))
}

func recheck(path string, timed bool) error {
	r, err := loadRecord(path)
	if err != nil {
		return err
	}
	return report(os.Stdout, r, timed)
}

// report prints what the record exercised, and the first few violations of each rule.
func report(out io.Writer, r *record, timed bool) error {
	c := check(r, timed)
	outcomes := map[string]int{}
	for _, o := range r.Ops {
		if o.ok() {
			outcomes["ok "+o.Kind]++
		} else {
			outcomes[o.Code]++
		}
	}
	fmt.Fprintf(out, "%d requests, %d executions, %d actors, %d faults; slowest answer %v\noutcomes: %v\nchecked: %v\n",
		len(r.Ops), len(r.Executions), len(c.lives), len(r.Faults), c.slowest, outcomes, c.checked)
	fmt.Fprint(out, "judged:")
	for _, rule := range rules {
		fmt.Fprintf(out, " %s:%d", rule, c.judged[rule])
	}
	fmt.Fprintln(out)
	if len(c.measured) > 0 {
		fmt.Fprintln(out, "measured:", strings.Join(c.measured, ", "))
	}
	broken := map[string]int{}
	for _, v := range c.violations {
		if broken[v.rule]++; broken[v.rule] <= 3 {
			fmt.Fprintf(out, "\nVIOLATION of %s\n", v.rule)
			for _, line := range v.story {
				fmt.Fprintf(out, "    %v\n", line)
			}
		}
	}
	if len(broken) > 0 {
		return fmt.Errorf("violations: %v", broken)
	}
	fmt.Fprintln(out, "no violations")
	return nil
}
