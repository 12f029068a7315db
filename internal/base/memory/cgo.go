//go:build cgo

package memory

// Pebble allocates its block cache with malloc if it can.
const cacheIsOffHeap = true
