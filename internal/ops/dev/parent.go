package dev

import (
	"context"
	"os"
	"strconv"
	"time"
)

// supervisorVariable holds the pid of `berth dev` in its children's environment.
const supervisorVariable = "BERTH_DEV_PID"

// WithParent returns a context that ends with this process's parent, if that is one that it
// must not outlive: `go run`, which dies of SIGTERM without passing it on, or `berth dev`.
// Any other parent is free to go, as a shell does after nohup.
func WithParent(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	parent := os.Getppid()
	if supervisor, err := strconv.Atoi(os.Getenv(supervisorVariable)); err == nil && !kernelEndsOrphans {
		parent = supervisor
	} else if processName(parent) != "go" {
		return ctx, cancel
	}
	go func() {
		defer cancel()
		for ctx.Err() == nil && os.Getppid() == parent {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return ctx, cancel
}
