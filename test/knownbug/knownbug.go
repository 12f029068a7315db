// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// Each such bug is in docs/known-issues.md, and has a page in the journal.
package knownbug

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const showVariable = "BERTH_KNOWN_BUGS"

// Showing reports whether marked tests run as ordinary ones, as they do with BERTH_KNOWN_BUGS=show.
// That shows how each fails. It is off by default because the tests would then fail CI. Turn it on while fixing one of those bugs.
// It has no gain to measure; the journal has a page for each bug, journal/bugs/NAME.md.
func Showing() bool { return os.Getenv(showVariable) == "show" }

// Expect must be the first call of a test. It runs the test in a process of its own, since some bugs end the process,
// and gives that process the flags. It then skips the test if it failed there with output that matches the regular
// expression failure. Any other end fails the test, so that one bug cannot hide another.
func Expect(t *testing.T, bug, failure string, flags ...string) {
	t.Helper()
	if Showing() {
		return
	}
	flags = append(flags, "-test.v", "-test.run=^"+strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^")+"$")
	if deadline, ok := t.Deadline(); ok {
		flags = append(flags, "-test.timeout="+time.Until(deadline).String())
	}
	child := exec.CommandContext(t.Context(), os.Args[0], flags...)
	child.Env = append(os.Environ(), showVariable+"=show")
	output, err := child.CombinedOutput()
	var exit *exec.ExitError
	switch {
	case err == nil:
		t.Fatalf("the test no longer shows the bug %s. If that is fixed, remove this mark and its known issue.\n%s", bug, output)
	case !errors.As(err, &exit) || !bytes.Contains(output, []byte("=== RUN")):
		t.Fatalf("the test of the bug %s did not run: %v\n%s", bug, err, output)
	case !regexp.MustCompile(failure).Match(output):
		t.Fatalf("the test of the bug %s failed, but not with %q:\n%s", bug, failure, output)
	}
	t.Skipf("known bug: %s", bug)
}
