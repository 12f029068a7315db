package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/ops/provision"
)

// Roll stops a process cleanly, starts it again, and waits until it is ready: one step of a rolling restart.
// A host comes back at the given version, or at the one that it had if that is 0.
func (c *Control) Roll(ctx context.Context, name string, version uint64) error {
	return c.do(ctx, order{Do: doRoll, Name: name, Version: version})
}

// RollAll rolls every running process of a role in some datacenters, or in all: one at a time in each, and the datacenters side by side.
func (c *Control) RollAll(ctx context.Context, role string, dcs []string, version uint64) error {
	m, err := c.Manifest(ctx)
	if err != nil {
		return err
	}
	if len(dcs) == 0 {
		dcs = m.Datacenters()
	}
	if err := checkDatacenters(m.Datacenters(), dcs...); err != nil {
		return err
	}
	var rolling errgroup.Group
	for _, dc := range dcs {
		rolling.Go(func() error {
			for _, p := range m.Processes {
				if p.DC != dc || p.Role != role || p.State != provision.StateRunning {
					continue
				}
				if err := c.Roll(ctx, p.Name, version); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return rolling.Wait()
}

func (c *Cluster) roll(ctx context.Context, name string, version uint64) error {
	m, err := c.member(name)
	if err != nil {
		return err
	}
	if err := m.suffer(func(m *member) error { return m.restart(version) }); err != nil {
		return err
	}
	address := cmp.Or(m.URL, m.Metrics)
	if address == "" { // there are more hosts than ports
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startLimit, fmt.Errorf("gave up after %v", startLimit))
	defer cancel()
	return await(ctx, http.MethodGet, address+"/readyz", m)
}

func (m *member) restart(version uint64) error {
	if version != 0 {
		if m.Role != provision.RoleHost {
			return errors.New("only a host has a version")
		}
		if err := os.WriteFile(m.versionFile, strconv.AppendUint(nil, version, 10), 0o600); err != nil {
			return err
		}
	}
	if err := m.stop(); err != nil {
		return err
	}
	return m.start()
}

// versioned returns the member's command with the version that it was last given.
// That is kept in a file, since a cluster that resumed with older hosts would wake none of its actors.
func (m *member) versioned() (command, error) {
	cmd := m.command
	version, err := os.ReadFile(m.versionFile)
	if errors.Is(err, fs.ErrNotExist) {
		return cmd, nil
	}
	cmd.env = append(slices.Clip(cmd.env), "BERTH_HOST_VERSION="+string(version))
	return cmd, err
}
