//go:build mutants

package mutants

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestMutantsAreCaught(t *testing.T) { forEach(t, requireCaught) }

func requireCaught(t *testing.T, m *mutant, overlay string) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(m.test), "/", "$/^") + "$"
	// Most of a mutant's time is its build, and a quarter of that was the compiler's collector. Each core has a mutant of its own,
	// so more threads in a build would only take turns. The test keeps the usual settings.
	cmd := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=10m",
		"-exec", "env -u GOGC -u GOMAXPROCS", "-run", pattern, m.pkg)
	cmd.Dir, cmd.Env = root, append(os.Environ(), "GOGC=400", "GOMAXPROCS=2", "BERTH_MUTANT_SAYS="+m.says)
	out, err := cmd.CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("the mutant survived %s:\n%s", m.test, out)
	case !bytes.Contains(out, []byte("--- FAIL: "+m.test+" (")):
		t.Fatalf("%s did not build, run or finish: %v\n%s", m.test, err, out)
	case !bytes.Contains(out, []byte(m.says)):
		t.Fatalf("%s failed without saying %q:\n%s", m.test, m.says, out)
	}
	t.Logf("%s", out)
}
