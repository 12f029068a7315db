package memory

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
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
