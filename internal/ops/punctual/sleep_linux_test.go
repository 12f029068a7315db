package punctual

import (
	"os"
	"runtime/debug"
	"testing"
	"time"
)

func TestSleepsNeedNoCollectorToFreeDescriptors(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	open := func() int {
		descriptors, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(descriptors)
	}
	Sleep(time.Microsecond)
	before := open()
	for range 200 {
		Sleep(time.Microsecond)
	}
	if after := open(); after > before {
		t.Errorf("one sleep at a time took the descriptors from %d to %d", before, after)
	}
}
