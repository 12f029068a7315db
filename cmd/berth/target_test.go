package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// The nodes of `berth dev` have the names that docs/operations.md gives real ones, and these commands cannot be undone.
func TestACommandGoesToTheClusterThatIsNamed(t *testing.T) {
	asked := make(chan string, 8)
	node := func(name string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked <- name
			fmt.Fprint(w, "{}")
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	t.Chdir(t.TempDir())
	local := provision.Manifest{Processes: []provision.Process{
		{Name: "us-east-node-1", DC: "us-east", URL: node("us-east-node-1")},
		{Name: "eu-west-node-1", DC: "eu-west", URL: node("eu-west-node-1"), State: provision.StatePaused},
		{Name: "eu-west-node-2", DC: "eu-west", URL: node("eu-west-node-2")},
		{Name: "eu-west-node-3", DC: "eu-west", URL: node("eu-west-node-3")},
	}}
	if err := local.Write(dev.DefaultDir); err != nil {
		t.Fatal(err)
	}
	elsewhere := node("elsewhere")
	for line, inFolder := range map[string]string{
		"namespace list":                   "us-east-node-1",
		"node remove eu-west-node-3":       "eu-west-node-2",
		"dc vouch eu-west --cut-off --yes": "eu-west-node-2",
		"dc declare-lost us-east --yes":    "eu-west-node-2",
	} {
		for url, want := range map[string]string{"": inFolder, elsewhere: "elsewhere", "http://127.0.0.1:1," + elsewhere: "elsewhere"} {
			t.Setenv("BERTH_URL", url)
			command, err := newParser(new(commands)).Parse(strings.Fields(line))
			if err == nil {
				command.BindTo(t.Context(), (*context.Context)(nil))
				err = command.Run()
			}
			if err != nil {
				t.Errorf("BERTH_URL=%s berth %s: %v", url, line, err)
				continue
			}
			for more := true; more; more = len(asked) > 0 { // a command may ask several times
				if got := <-asked; got != want {
					t.Errorf("BERTH_URL=%s berth %s asked %s, want %s", url, line, got, want)
				}
			}
		}
	}
}

func TestAURLWithNoSchemeIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("the command sent %q in the clear", r.Header.Get("Authorization"))
	}))
	defer server.Close()
	t.Setenv("BERTH_TOKEN", "secret")
	command, err := newParser(new(commands)).Parse([]string{"namespace", "list", "--url", strings.TrimPrefix(server.URL, "http://")})
	if err == nil {
		command.BindTo(t.Context(), (*context.Context)(nil))
		err = command.Run()
	}
	if err == nil || !strings.Contains(err.Error(), "starts with https://") {
		t.Errorf("got %v", err)
	}
}

func TestACertificateLastsAtLeastADay(t *testing.T) {
	dir := t.TempDir()
	if _, err := provision.NewSigner(dir); err != nil || new(provision.Manifest).Write(dir) != nil {
		t.Fatal("cannot write a cluster's folder")
	}
	if err := (&certIssueCmd{Node: "a1", DC: "a", Dir: dir}).Run(); err == nil || !strings.Contains(err.Error(), "--days") {
		t.Errorf("with --days 0: %v", err)
	}
}
