package main

import (
	"net/http"
	"testing"

	"berth.dev/berth/internal/ops/provision"
)

func TestOnlyAClusterThatIsNamedIsTrusted(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("BERTH_CA", "")
	if err := (provision.Manifest{CA: provision.CAFile}).Write("."); err != nil {
		t.Fatal(err)
	}
	transport := http.DefaultTransport.(*http.Transport)
	before := transport.TLSClientConfig
	defer func() { transport.TLSClientConfig = before }()
	for _, flag := range []string{"--url=https://node.example", "--dir=."} {
		command, err := newParser(new(commands)).Parse([]string{"status", flag})
		if err != nil {
			t.Fatal(err)
		}
		trustCluster(command)
		if trusted := transport.TLSClientConfig != before; trusted != (flag == "--dir=.") {
			t.Errorf("with %s, the authority in this folder is trusted: %v", flag, trusted)
		}
	}
}
