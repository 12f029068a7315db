package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
)

// journal/limits.md has its figures. Each node has one thread, so that one machine can overload it.
func TestAFloodStarvesNobodyElse(t *testing.T) {
	if os.Getenv("BERTH_SOAK") != "1" {
		t.Skip("set BERTH_SOAK=1 to run it")
	}
	const span, pace, keys = 8 * time.Second, 2 * time.Millisecond, 200
	p := newPlant(t)
	run(t, ".", "go", "build", "-o", filepath.Join(p.dir, "flood"), "./flood")
	p.sh("berth init plan.json")
	p.run("GOMAXPROCS=1")
	c, err := p.dial(p.tenant("modest", ""))
	p.must(err)
	flood := fmt.Sprintf("BERTH_NODES=%s BERTH_CA=cluster/ca.pem BERTH_TOKEN=%s ./flood -keys %d -for %v",
		p.manifest.Processes[0].Address, p.tenant("flood", ""), keys, span)

	phase := func(name, neighbour string) {
		var calling sync.WaitGroup
		var flooded string
		calling.Go(func() { flooded = p.sh(neighbour) })
		waits, errs := make([]time.Duration, span/pace), make([]error, span/pace)
		for i, began := 0, time.Now(); i < len(waits); i++ {
			due := began.Add(time.Duration(i) * pace)
			time.Sleep(time.Until(due))
			calling.Go(func() {
				errs[i] = put(p, c.Actor("modest", "cell", strconv.Itoa(i%keys)))
				waits[i] = time.Since(due).Round(time.Millisecond)
			})
		}
		calling.Wait()
		slices.Sort(waits)
		errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		t.Logf("%-14s modest: %d of %d failed, p50 %v, p99 %v; flood: %s",
			name, len(errs), len(waits), waits[len(waits)/2], waits[len(waits)*99/100], flooded)
		if len(errs) > 0 {
			t.Error(errs[0])
		}
	}
	phase("alone", "echo none")
	phase("no limit", flood)
	p.sh("berth namespace set flood --dir cluster --limit requests_per_second=1000")
	phase("1,000 a second", flood)
}

func put(p *plant, cell client.Ref) error {
	_, err := cell.Call(p.ctx, "put", []byte(time.Now().String()))
	return err
}
