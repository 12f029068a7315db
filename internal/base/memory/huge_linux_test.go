package memory

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"
)

// Under a hypervisor the kernel took up to 15 s to supply huge pages, and a node could not stop meanwhile.
func TestTheMonitorAsksForNoHugePages(t *testing.T) {
	object := make([]byte, 16<<20) // too large for a stack
	defer runtime.KeepAlive(object)
	address := uintptr(unsafe.Pointer(&object[0]))
	Watch(Config{Budget: 1 << 40, TuneCollector: true}).Release() // which waits for its first step

	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Skip(err)
	}
	var from, to uintptr
	for line := range strings.Lines(string(smaps)) {
		fields := strings.Fields(line)
		switch {
		case !strings.HasSuffix(fields[0], ":"):
			if _, err := fmt.Sscanf(fields[0], "%x-%x", &from, &to); err != nil {
				t.Fatal(line, err)
			}
		case fields[0] == "VmFlags:" && from <= address && address < to && slices.Contains(fields, "hg"):
			t.Fatalf("the heap at %x asks for huge pages", from)
		}
	}
}

// Mapping the heap's addresses in advance killed a process under 'ulimit -v'. Filling them with huge pages, even one at a time
// and in the background, made every thread that maps memory wait.
func TestTheMonitorMapsNothingAheadOfTheHeap(t *testing.T) {
	if os.Getenv("BERTH_TEST_ALONE") != "" {
		defer Watch(Config{Budget: 1 << 40, TuneCollector: true}).Release()
		time.Sleep(200 * time.Millisecond) // for whatever it has begun in the background
		var heap runtime.MemStats
		if runtime.ReadMemStats(&heap); heap.HeapSys > 128<<20 {
			t.Errorf("an idle process has mapped %d MiB", heap.HeapSys>>20)
		}
		return
	}
	alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	alone.Env = append(os.Environ(), "BERTH_TEST_ALONE=1")
	if out, err := alone.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
