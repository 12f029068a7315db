package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/test/releases"
)

func TestAReplacedDatacenterOfAnEarlierReleaseStops(t *testing.T) {
	soak(t)
	fromEachRelease(t, func(t *testing.T, r releases.Release) { returnBesideReplacement(t, r, patience, "a", 3, 1, 1) })
}

// The last datacenter's nodes dial no link, and their addresses now lead to other machines.
func TestTheLastDatacenterStopsThoughItWasReplacedAndHasAnEarlierRelease(t *testing.T) {
	soak(t)
	knownBug(t, "replaced-datacenter-never-stops", "an old machine still takes writes")
	returnBesideReplacement(t, releases.Second(), 10*time.Second, "c", 1, 1, 3)
}

// returnBesideReplacement freezes a datacenter. The others are upgraded, and replace it at other addresses. Then it thaws.
func returnBesideReplacement(t *testing.T, r releases.Release, limit time.Duration, dc string, sizes ...int) {
	s := foundOpsSiteWith(t, r.Build(t).Berth, provision.Plan{Shards: 2}, sizes)
	s.host(dc)
	s.expect(1, s.counts(dc, dc, "add"))
	s.signal(syscall.SIGSTOP, s.in(dc)...)

	var readdress []string
	for _, name := range s.in(dc) {
		old := s.nodes[name]
		replacement := s.place(name)
		s.nodes["old-"+name] = old
		readdress = append(readdress, old.address, replacement.address, strings.TrimPrefix(old.url, "http://"), strings.TrimPrefix(replacement.url, "http://"))
	}
	folder := filepath.Join(s.dir, "cluster")
	var others []string
	for _, name := range s.in("") {
		if strings.HasPrefix(name, "old-") {
			continue
		}
		path := provision.ConfigPath(folder, name)
		text, err := os.ReadFile(path)
		s.must(err)
		config := strings.NewReplacer(readdress...).Replace(string(text))
		if strings.HasPrefix(name, dc) {
			config = strings.Replace(config, `"data": "data"`, `"data": "new-data"`, 1)
		} else {
			others = append(others, name)
		}
		s.must(os.WriteFile(path, []byte(config), 0o600))
	}
	s.program = binary
	s.kill(others...)
	s.start(others...)
	s.insist("dc declare-lost " + dc + " --yes --dir cluster")
	s.start(s.in(dc)...)
	s.awaitReady(append(others, s.in(dc)...)...)
	s.insist("upgrade finish --dir cluster --dc b")

	s.signal(syscall.SIGCONT, s.in("old-")...)
	for key := range s.keys {
		var last answer
		for deadline := time.Now().Add(limit); !strings.Contains(last.Body, "declared lost"); {
			if last = s.ask(time.Second, "old-", dc+"-"+strconv.Itoa(key), "add"); time.Now().After(deadline) {
				if last.Status == http.StatusOK {
					t.Fatalf("an old machine still takes writes: %s", last.Body)
				}
				t.Fatalf("an old machine answers %d %s", last.Status, last.Body)
			}
		}
	}
	s.awaitReady(s.in(dc)...)
}
