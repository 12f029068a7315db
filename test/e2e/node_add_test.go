package e2e

import (
	"strings"
	"testing"
)

// An operator corrects a mistyped --http by running the command again. It must take the correction, or refuse it.
func TestARepeatedAddIsNotSilentlyIgnored(t *testing.T) {
	soak(t)
	s := newOpsSite(t, 2, 3, 1, 1)
	n := s.place("a-node-4")
	add := "node add a-node-4 --dir cluster --dc a --address " + n.address + " --http "
	s.cli(add + "127.0.0.1:1")
	out, err := s.attempt(add + n.url)
	if err != nil {
		return
	}
	urls := fetch("GET", s.nodes["a-node-1"].url+"/v1/nodes", "", "Authorization", "Bearer "+s.token).Body
	if !strings.Contains(urls, n.url) {
		t.Errorf("the command said %q, and clients are told of %s", out, urls)
	}
}
