package clock

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// agreesWithBootTime brackets a reading between two of the kernel's, so no delay can make it fail.
func agreesWithBootTime(t *testing.T) {
	t.Helper()
	bootTime := func() time.Duration {
		var boot unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot); err != nil {
			t.Fatal(err)
		}
		return time.Duration(boot.Nano())
	}
	if before, now, after := bootTime(), Now(), bootTime(); now < before-tolerance || now > after {
		t.Errorf("read %v, between boot times of %v and %v", now, before, after)
	}
}

func TestNowIsBootTime(t *testing.T) { agreesWithBootTime(t) }

// After a suspend both other clocks are further ahead of the monotonic one than was last measured.
func TestASuspendIsCounted(t *testing.T) {
	offset.Add(-int64(time.Hour))
	lead.Add(-int64(time.Hour))
	agreesWithBootTime(t)
}

func TestSettingTheWallClockChangesNothing(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		for range 1000 {
			before := Now()
			lead.Add(-int64(step))
			if now := Now(); now < before {
				t.Fatalf("went from %v to %v", before, now)
			}
		}
		agreesWithBootTime(t)
	}
}
