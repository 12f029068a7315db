// Package demo makes traffic for the console of `berth dev` to show: a gentle load, and a storm.
//
// It calls the example counter through the Go SDK, as any program would. It checks next to nothing: that is for `berth bench`.
package demo

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/provision"
)

const (
	namespace, name = "default", "counter"

	dialTimeout = 2 * time.Second
)

// Traffic runs at most one load and one storm. While it runs neither, it holds no connection.
type Traffic struct {
	manifest func() provision.Manifest
	storming sync.Mutex

	mu       sync.Mutex
	closed   bool
	loadEnds time.Time
	stopLoad func() // and wait for it
}

// New returns the Traffic of a cluster, with nothing running.
func New(manifest func() provision.Manifest) *Traffic {
	return &Traffic{manifest: manifest, stopLoad: func() {}}
}

// Close stops the load for good.
func (t *Traffic) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.stopLoad()
}

func (t *Traffic) dial(ctx context.Context, dc string) (*client.Client, error) {
	m := t.manifest()
	config := client.Config{CAFile: m.CA}
	for _, p := range m.Nodes(dc) {
		config.Nodes = append(config.Nodes, p.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return client.Dial(ctx, config)
}
