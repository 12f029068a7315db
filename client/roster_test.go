package client_test

import (
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/net/transport"
)

func TestNodesAreRememberedForTheNextDial(t *testing.T) {
	t.Setenv(transport.NodesFileVariable, filepath.Join(t.TempDir(), "nodes"))
	d := newDatacenter(t, 3, nil)
	d.dial(t)
	d.config.Nodes = []string{"127.0.0.1:1"}
	d.dial(t)
}
