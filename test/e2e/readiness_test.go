package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Two of four nodes die. The runbook says that the shards which they shared stop. The others must stay in reach behind the shipped Service.
func TestANodeThatServesSomeShardsStaysInTheService(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/nodes.yaml")
	if err != nil {
		t.Fatal(err)
	}
	probe := string(regexp.MustCompile(`readinessProbe: \{httpGet: \{path: ([^,]+),`).FindSubmatch(manifest)[1])
	w := start(t, 4)
	nodes := w.processes("node", usEast)
	w.each(w.Kill, nodes[2:]...)
	time.Sleep(5 * time.Second) // for the leaders of the stopped shards to step down

	n := 0
	w.until("a shard that had only one of them serves", func() bool {
		n++
		path := fmt.Sprintf("/v1/namespaces/default/actors/counter/k%d/call/add", n)
		return fetch("POST", nodes[0].URL+path, "", "Berth-Timeout-Ms", "2000").Status == http.StatusOK
	})
	var a answer
	w.until("it is not slow", func() bool { // a slow node is meant to leave the Service, and a busy machine can make it so
		a = fetch("GET", nodes[0].URL+probe, "")
		return !strings.Contains(a.Body, "much slower than the others")
	})
	if a.Status != http.StatusOK {
		t.Errorf("%s serves calls, and %s takes it out of the Service: %s", nodes[0].Name, probe, a.Body)
	}
	w.until("/readyz holds back restarts", func() bool {
		return fetch("GET", nodes[0].URL+"/readyz", "").Status == http.StatusServiceUnavailable
	})

	w.each(w.Kill, nodes[1])
	w.until("a node that can serve nothing leaves the Service", func() bool {
		return fetch("GET", nodes[0].URL+probe, "").Status == http.StatusServiceUnavailable
	})
}
