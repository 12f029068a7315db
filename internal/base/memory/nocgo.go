//go:build !cgo

package memory

const cacheIsOffHeap = false
