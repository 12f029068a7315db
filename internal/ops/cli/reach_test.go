package cli

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/provision"
)

func TestASilentNodeIsPassedOver(t *testing.T) {
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // it never answers a handshake
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	server := httptest.NewServer(http.HandlerFunc(node))
	defer server.Close()
	dir := t.TempDir()
	manifest := provision.Manifest{Processes: []provision.Process{{URL: "https://" + frozen.Addr().String()}, {URL: server.URL}}}
	if err := manifest.Write(dir); err != nil {
		t.Fatal(err)
	}
	s := Session{Target: Target{Dir: dir}, Out: io.Discard}
	if err := s.ListNodes(t.Context()); err != nil || s.reached.Load() != server.URL {
		t.Errorf("it reached %q: %v", s.reached.Load(), err)
	}
}

func TestAClusterOutOfReachIsToldByItsAddresses(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(node))
	defer server.Close()
	const down = "http://127.0.0.1:1"
	dir := t.TempDir()
	manifest := provision.Manifest{Processes: []provision.Process{{Name: "a-1", DC: "a", URL: down}, {DC: "b", URL: server.URL}}}
	if err := manifest.Write(dir); err != nil {
		t.Fatal(err)
	}
	s := Session{Target: Target{Dir: dir}, Out: io.Discard}
	if err := s.ListNodes(t.Context()); err != nil {
		t.Errorf("with only the first datacenter down: %v", err)
	}
	removed := fmt.Sprint(s.RemoveNode(t.Context(), "a-1"))
	server.Close()
	listed := fmt.Sprint((&Session{Target: Target{Dir: dir}}).ListNodes(t.Context()))
	for _, said := range []string{removed, listed} {
		if !strings.Contains(said, "127.0.0.1:1: connect: connection refused") || strings.Contains(said, "berth dev") {
			t.Errorf("it says %q", said)
		}
	}
}
