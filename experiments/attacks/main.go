// Command attacks measures what a stranger or a bad tenant can do to another tenant of the same node.
//
// For each attack it starts a new cluster of three datacenters with one node each, as `berth init` writes it. The first
// node is held to two cores. A victim writes to it 100 times a second while the attacker runs. The victim, the attacker
// and their hosts are separate processes, so that they can slow each other only through the node. It needs Linux.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// settings is what the benchmark passes to each process that it starts.
type settings struct {
	Berth    string
	Span     time.Duration
	From     string
	ActorMiB int
	SDK      string
	Tunnel   bool

	Dir     string // the cluster's folder
	Address string // the attacked node's port for frames
	HTTP    string // and its port for HTTPS
}

type options struct {
	settings
	attacks, commit, cores, otherCores, workDir, profiles, limit string
	port                                                         int
}

const roleVariable, settingsVariable = "ATTACKS_ROLE", "ATTACKS_SETTINGS"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	run := benchmark
	if os.Getenv(roleVariable) != "" {
		run = playRole
	}
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "attacks:", err)
		os.Exit(1)
	}
}

func benchmark(ctx context.Context) error {
	var o options
	flag.StringVar(&o.attacks, "attack", "", "the attacks to run, separated by commas (default: all)")
	flag.StringVar(&o.Berth, "binary", "", "a berth binary that speaks this checkout's protocol (default: build this checkout)")
	flag.StringVar(&o.commit, "commit", "", "measure this commit instead, whichever protocol it speaks")
	flag.StringVar(&o.cores, "cores", "0,1", "the attacked node's cores, separated by commas")
	flag.StringVar(&o.otherCores, "other-cores", "", "the cores of all other processes, as taskset takes them (default: the rest)")
	flag.DurationVar(&o.Span, "for", 10*time.Second, "how long each attack lasts")
	flag.StringVar(&o.From, "from", "127.0.0.1", "the source address of the attacker's raw connections; the victim's is 127.0.0.1")
	flag.IntVar(&o.ActorMiB, "actor-mib", 500, "the size of the actor in large-backup")
	flag.StringVar(&o.SDK, "sdk", "sdk/typescript", "the TypeScript SDK, built, for poison-call")
	flag.BoolVar(&o.Tunnel, "tunnel", false, "send a client's frames in a WebSocket on the HTTP port, as Node.js does")
	flag.StringVar(&o.workDir, "dir", "", "where to put the clusters (default: the temporary folder)")
	flag.StringVar(&o.profiles, "profiles", "", "a folder in which to save the node's log, and its CPU and heap profiles")
	flag.StringVar(&o.limit, "limit", "", "a limit of the attacker's namespace, such as requests_per_second=5000 (default: none is set)")
	flag.IntVar(&o.port, "port", 7900, "the first of six free ports")
	list := flag.Bool("list", false, "describe the attacks, and run none")
	flag.Parse()
	if *list {
		for _, a := range attacks {
			fmt.Printf("%-18s %s\n", a.name, a.about)
		}
		return nil
	}
	chosen, err := choose(o.attacks)
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp(o.workDir, "attacks")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if o.workDir, err = filepath.Abs(work); err != nil {
		return err
	}
	if o.commit != "" {
		return benchmarkCommit(ctx, o)
	}
	if err := o.resolve(ctx); err != nil {
		return err
	}
	fmt.Println(heading)
	var failures error
	for _, a := range chosen {
		r, err := measure(ctx, o, a)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", a.name, err))
			continue
		}
		fmt.Println(r)
	}
	return failures
}

func choose(names string) ([]attack, error) {
	if names == "" {
		return attacks, nil
	}
	var chosen []attack
	for name := range strings.SplitSeq(names, ",") {
		i := slices.IndexFunc(attacks, func(a attack) bool { return a.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no attack %q: see -list", name)
		}
		chosen = append(chosen, attacks[i])
	}
	return chosen, nil
}

// resolve fills in the defaults that depend on the machine, and makes paths absolute.
func (o *options) resolve(ctx context.Context) (err error) {
	if o.Berth == "" {
		o.Berth = filepath.Join(o.workDir, "berth")
		if _, err := output(exec.CommandContext(ctx, "go", "build", "-o", o.Berth, "berth.dev/berth/cmd/berth")); err != nil {
			return err
		}
	}
	if o.otherCores == "" {
		if o.otherCores, err = coresOtherThan(o.cores); err != nil {
			return err
		}
	}
	if o.Berth, err = filepath.Abs(o.Berth); err != nil {
		return err
	}
	o.SDK, err = filepath.Abs(o.SDK)
	return err
}

// benchmarkCommit builds this benchmark inside a copy of another commit, so that its clients and hosts speak that
// commit's protocol, and runs it with the same flags.
func benchmarkCommit(ctx context.Context, o options) error {
	const script = `git archive "$1" | tar -x -C "$2"
		rm -rf "$2/experiments/attacks"; cp -r experiments/attacks "$2/experiments/"
		go -C "$2" build -o . ./cmd/berth ./experiments/attacks`
	if _, err := output(exec.CommandContext(ctx, "sh", "-ec", script, "sh", o.commit, o.workDir)); err != nil {
		return err
	}
	flags := slices.Concat(os.Args[1:], []string{"-commit=", "-binary", filepath.Join(o.workDir, "berth")})
	command := exec.CommandContext(ctx, filepath.Join(o.workDir, "attacks"), flags...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // so that it stops its processes
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// playRole is the main function of the processes that the benchmark starts. Each prints its result.
func playRole(ctx context.Context) error {
	var s settings
	if err := json.Unmarshal([]byte(os.Getenv(settingsVariable)), &s); err != nil {
		return err
	}
	role, name, _ := strings.Cut(os.Getenv(roleVariable), " ")
	switch role {
	case "host":
		return s.host(ctx, name)
	case "victim":
		return s.victim(ctx)
	}
	chosen, err := choose(name)
	if err != nil {
		return err
	}
	return s.attack(ctx, chosen[0])
}

func output(command *exec.Cmd) (string, error) {
	text, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command.Args[0], err, text)
	}
	return strings.TrimSpace(string(text)), nil
}
