package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"berth.dev/berth/internal/cluster"
)

// failVariable names a step that the fake command fails at: "create" or "node".
const failVariable = "BERTH_TEST_FAIL"

// TestMain lets the test binary stand in for the berth command, so that supervision is tested alone.
func TestMain(m *testing.M) {
	fakes := map[string]func(context.Context, []string) error{"dev": fakeDev, "node": fakeNode, "host": fakeHost}
	if len(os.Args) < 2 || fakes[os.Args[1]] == nil {
		_ = os.Setenv("GORACE", "atexit_sleep_ms=0")
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	ctx, _ = WithParent(ctx)
	if err := fakes[os.Args[1]](ctx, os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func fakeDev(ctx context.Context, args []string) error {
	port, _ := strconv.Atoi(args[1])
	c, err := Start(ctx, Options{Dir: args[0], Port: port, NodesPerDC: 1, HostsPerDC: 1})
	if err != nil {
		return err
	}
	fmt.Println("serving")
	<-ctx.Done()
	return c.Stop()
}

func fakeHost(ctx context.Context, _ []string) error {
	<-ctx.Done()
	fmt.Println("stopped cleanly")
	return nil
}

// fakeNode answers any HTTP request, and says its name to whoever dials it.
func fakeNode(ctx context.Context, args []string) error {
	config, err := cluster.LoadConfig(args[1])
	if err != nil {
		return err
	}
	step := "node"
	if len(args) > 2 {
		step = "create"
	}
	if os.Getenv(failVariable) == step && config.Name == "eu-west-node-1" {
		return errors.New("the disk is on fire")
	}
	if step == "create" {
		return errors.Join(os.Mkdir(config.Data, 0o700), os.WriteFile(filepath.Join(config.Data, "id"), []byte(config.Cluster.ID), 0o600))
	}
	l, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_, _ = io.WriteString(conn, config.Name)
			_ = conn.Close()
		}
	}()
	go func() {
		_ = http.ListenAndServe(config.HTTP, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}()
	return fakeHost(ctx, nil)
}
