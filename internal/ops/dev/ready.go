package dev

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

const (
	// startLimit is far above the usual, since a large disk or a busy machine is no reason to give up.
	startLimit = 2 * time.Minute
	probeEvery = 50 * time.Millisecond
	// probe is a counter that lasts only until its node has been seen to serve.
	probe = "%s/v1/namespaces/default/actors/counter/.berth-dev.%s"
)

// Lost names the datacenters that are gone, and not yet replaced.
func (c *Cluster) Lost() []string {
	return slices.DeleteFunc(slices.Clone(datacenters), func(dc string) bool { return !c.folder.isLost(dc) })
}

// awaitServing waits until every node is ready and has served a call on a host of its own datacenter.
func (c *Cluster) awaitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, startLimit, fmt.Errorf("gave up after %v", startLimit))
	defer cancel()
	// After a loss, serving may have to wait for the operator to declare it, who needs the cluster up for that.
	bereaved := len(c.Lost()) > 0
	probes, ctx := errgroup.WithContext(ctx)
	for _, m := range c.members() {
		if m.Role != provision.RoleNode || m.lost.Load() || m.leaving.Load() {
			continue
		}
		probes.Go(func() error {
			if bereaved {
				return await(ctx, http.MethodGet, m.URL+"/healthz", c.members()...)
			}
			if err := await(ctx, http.MethodGet, m.URL+"/readyz", c.members()...); err != nil {
				return err
			}
			counter := fmt.Sprintf(probe, m.URL, m.Name)
			if err := await(ctx, http.MethodPost, counter+"/call/get", c.members()...); err != nil {
				return err
			}
			return await(ctx, http.MethodDelete, counter, c.members()...)
		})
	}
	return probes.Wait()
}

// await repeats a request until it gets a 200, or finds nothing left to destroy. It gives up at once if a process that it needs has ended.
func await(ctx context.Context, method, url string, needed ...*member) error {
	last := "no answer"
	for {
		status, answer, err := fetch(ctx, method, url, nil)
		switch {
		case status == http.StatusOK, status == http.StatusNotFound && method == http.MethodDelete:
			return nil
		case bytes.Contains(answer, []byte(wire.CodeUnknownNamespace)): // an operator has deleted it
			return nil
		case err == nil:
			last = fmt.Sprintf("%d %s", status, bytes.TrimSpace(answer))
		}
		for _, m := range needed {
			if run := m.child.Load(); run != nil && run.surprise() != nil && !m.leaving.Load() {
				return fmt.Errorf("%s ended while starting: %w\n%s", m.Name, run.surprise(), m.command.lastWords())
			}
		}
		select {
		case <-time.After(probeEvery):
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s (%s): %w", url, last, context.Cause(ctx))
		}
	}
}
