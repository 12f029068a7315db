package actor

import (
	"context"
	"runtime/pprof"
	"sync"
	"unsafe"
)

// failedTries tells whether a goroutine comes of one of a run's tries that has failed, as the rest of an errgroup does.
// A goroutine inherits nothing from the one that starts it but its profiler's labels, so each try has a set of its own.
type failedTries struct{ labels sync.Map }

// begin is called by a try's own goroutine. It returns the try's context, and what to call if the try fails.
func (f *failedTries) begin(ctx context.Context, step string) (_ context.Context, failed func()) {
	ctx = pprof.WithLabels(ctx, pprof.Labels("berth.step", step))
	pprof.SetGoroutineLabels(ctx)
	own := goroutineLabels()
	return ctx, func() { f.labels.Store(own, nil) }
}

func (f *failedTries) includeCaller() bool {
	_, failed := f.labels.Load(goroutineLabels())
	return failed
}

// The runtime keeps this, with this signature, for other modules to link to: see go.dev/issue/67401.
//
//go:linkname goroutineLabels runtime/pprof.runtime_getProfLabel
func goroutineLabels() unsafe.Pointer
