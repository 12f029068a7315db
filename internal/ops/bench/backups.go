package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// backUp is recorded as no fault, so that it excuses no failure.
func (s *saboteur) backUp(ctx context.Context, f workload.Fault) (err error) {
	s.backingUp.RLock()
	defer s.backingUp.RUnlock()
	for _, dc := range f.In {
		backUp := func(ctx context.Context) error { return s.operate(ctx, dc.String(), "backup", s.backupOf(dc)) }
		err = errors.Join(err, s.try(ctx, "back up "+dc.String(), backUp))
	}
	return err
}

func (s *saboteur) backupOf(dc workload.DC) string { return filepath.Join(s.backups, dc.String()) }

// recoverFrom does what an operator would about a lost datacenter.
func (s *saboteur) recoverFrom(ctx context.Context, dc workload.DC, restore bool) error {
	step := func(args ...string) error {
		what := strings.Join(args[:2], " ") + ", for " + dc.String()
		return s.step(ctx, what, func(ctx context.Context) error { return s.operate(ctx, "", args...) })
	}
	start := s.now()
	defer func() { s.history.AddFault(check.Fault{Kind: check.Hold, Start: start, End: s.now()}) }()
	if err := step("dc", "declare-lost", dc.String(), "--yes"); err != nil {
		return err
	}
	if !restore {
		return step("restore", "release")
	}
	bringBack := func(ctx context.Context) error { return s.operate(ctx, "", "restore", s.backupOf(dc)) }
	if err := s.try(ctx, "restore its backup, for "+dc.String(), bringBack); err != nil {
		return err
	}
	return step("restore", "release")
}

// releaseWiped follows the return of a datacenter whose disks were all emptied at the given time, since that holds its actors.
func (s *saboteur) releaseWiped(ctx context.Context, dc string, wiped time.Duration) {
	defer func() { s.history.AddFault(check.Fault{Kind: check.Hold, Start: wiped, End: s.now()}) }()
	err := s.step(ctx, "restore release, for "+dc, func(ctx context.Context) error { return s.operate(ctx, dc, "restore", "release") })
	if err != nil {
		s.announce(err.Error()) // the checker then finds calls that are held for no reason
	}
}

// operate runs a command at the first node that is running in a datacenter, or in any.
func (s *saboteur) operate(ctx context.Context, dc string, args ...string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	processes, err := s.cluster.processes(ctx)
	if err != nil {
		return err
	}
	if s.machine != nil && dc == "" { // it may run no node itself
		processes, dc = s.cluster.Processes, s.machine.layout.datacenter(s.machine.Self).String()
	}
	i := slices.IndexFunc(processes, func(p dev.Process) bool { return p.Role == provision.RoleNode && isUp(p) && (dc == "" || p.DC == dc) })
	if i < 0 {
		return errors.New("no node is running")
	}
	token, err := s.cluster.tokens.Token(ctx)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, self, append(args, "--url", processes[i].URL)...)
	command.Env = append(os.Environ(), "BERTH_TOKEN="+token, "BERTH_CA="+s.cluster.CA)
	output, err := command.CombinedOutput()
	if output = bytes.TrimSpace(output); err != nil {
		return fmt.Errorf("berth %s %s: %w: %s", args[0], args[1], err, output)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.say("%4.0f s  %s", s.now().Seconds(), output)
	return nil
}
