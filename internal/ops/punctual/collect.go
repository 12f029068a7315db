package punctual

import (
	"runtime/debug"
	"runtime/metrics"
)

// CollectEvery has the collector wait for about so many bytes of garbage, whatever is live now. Left
// alone it runs many times a second while the heap is small, and lets a large one double.
func CollectEvery(bytes uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // that the runtime scales by the percentage
	debug.SetGCPercent(int(1 + 100*bytes/max(live[0].Value.Uint64(), leastHeap)))
}
