package telemetry

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
)

func TestALongTextIsCutShort(t *testing.T) {
	long := strings.Repeat("\x01", 1<<20)
	for _, asJSON := range []bool{false, true} {
		var out strings.Builder
		log, flush := NewLog(&out, asJSON, slog.LevelInfo)
		log.Warn("lost a host", "host", long, "error", errors.New(long), "after", "kept")
		if flush(); out.Len() > 32<<10 || !strings.Contains(out.String(), "kept") {
			t.Errorf("the line has %d bytes: %.100s", out.Len(), out.String())
		}
	}
}
