//go:build mutants

package mutants

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

const simulator = "./test/sim"

// An edit can still apply though a name that it uses has gone. This shows that without running any mutant.
func TestMutantsCompile(t *testing.T) {
	all := applyAll(t)
	sharedBuild(t, all)
	for _, a := range all {
		if a.err == nil && !a.shares() {
			if out, err := newBuild(t, a.changes, (*rewrite).replace).compile(a.changes); err != nil {
				a.err = fmt.Errorf("it does not compile. Rewrite its edits for today's code:\n%s", out)
			}
		}
		if a.err != nil {
			t.Errorf("%s is stale: %v", a.path, a.err)
		}
	}
}

func TestMutantsAreCaught(t *testing.T) {
	all := applyAll(t)
	shared := sharedBuild(t, all)
	var controls sync.Map // of func() error, by package and test
	for _, a := range all {
		t.Run(strings.TrimSuffix(filepath.Base(a.path), ".txt"), func(t *testing.T) {
			t.Parallel()
			m := a.mutant
			switch {
			case a.err != nil:
				t.Fatalf("%s is stale: %v", a.path, a.err)
			case !a.shares():
				t.Log("built alone")
				requireCaught(t, newBuild(t, a.changes, (*rewrite).replace), m)
			default:
				requireCaught(t, shared, m)
				control, _ := controls.LoadOrStore([2]string{m.pkg, m.test}, sync.OnceValue(func() error { return passesUnmutated(t, shared, m) }))
				if err := control.(func() error)(); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func requireCaught(t *testing.T, b *build, m *mutant) {
	t.Helper()
	cmd := testCommand(t, b, m)
	cmd.Env = append(cmd.Env, switchVariable+"="+m.name, "BERTH_MUTANT_SAYS="+m.says)
	out, err := cmd.CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("the mutant survived %s:\n%s", m.test, out)
	case !bytes.Contains(out, []byte("--- FAIL: "+m.test+" (")):
		t.Fatalf("%s did not run or finish: %v\n%s", m.test, err, out)
	case !bytes.Contains(out, []byte(m.says)):
		t.Fatalf("%s failed without saying %q:\n%s", m.test, m.says, out)
	}
	t.Logf("caught with %v of CPU:\n%s", cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime(), out)
}

// passesUnmutated runs the test of m with no mutant chosen, which shows that the shared build is not what fails it.
func passesUnmutated(t *testing.T, b *build, m *mutant) error {
	cmd := testCommand(t, b, m)
	if m.pkg == simulator {
		// All of the simulator's seeds take many minutes, and have a stage of their own.
		cmd.Args = append(cmd.Args, "-seeds=50")
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s fails even with no mutant chosen: %w\n%s", m.test, err, out)
	}
	t.Logf("passed unmutated with %v of CPU", cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime())
	return nil
}

func testCommand(t *testing.T, b *build, m *mutant) *exec.Cmd {
	t.Helper()
	binary, err := b.binary(m.pkg)
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(m.test), "/", "$/^") + "$"
	niceness := "0"
	if m.pkg == simulator { // it fills every core, and has no clock
		niceness = "19"
	}
	cmd := exec.CommandContext(t.Context(), "nice", "-n", niceness, binary, "-test.paniconexit0", "-test.timeout=10m", "-test.run", pattern)
	cmd.Dir = filepath.Join(b.root, m.pkg)
	cmd.Env = cmd.Environ()
	return cmd
}
