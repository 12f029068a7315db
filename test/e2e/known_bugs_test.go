package e2e

import (
	"strconv"
	"testing"

	"berth.dev/berth/test/knownbug"
)

// knownBug is knownbug.Expect for a test that needs ports.
func knownBug(t *testing.T, bug, failure string) {
	t.Helper()
	if !knownbug.Showing() {
		knownbug.Expect(t, bug, failure, "-clusters=1", "-port="+strconv.Itoa(runInParallel(t)))
	}
}
