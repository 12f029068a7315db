package main

import (
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/test/ports"
)

func TestMain(m *testing.M) {
	hostIfAsked()
	os.Exit(m.Run())
}

// TestAudit is a short audit, without the rules that a busy machine can break.
func TestAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about two minutes")
	}
	// This test builds berth itself. Looking at the sources tells the test cache that it depends on them.
	for _, dir := range []string{"../cmd", "../internal"} {
		if err := filepath.WalkDir(dir, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
	log.SetOutput(t.Output())
	t.Cleanup(func() { log.SetOutput(os.Stderr) })
	t.Run("with the default standby", func(t *testing.T) { shortAudit(t, true) })
	t.Run("with no standby", func(t *testing.T) { shortAudit(t, false) })
}

func shortAudit(t *testing.T, standby bool) {
	t.Parallel()
	var report strings.Builder
	o := options{seed: 1, nodes: 3, rounds: 2, rate: 100, cut: 12 * time.Second, port: ports.Take(t), ending: "lose", standby: standby}
	if err := audit(t.Context(), o, io.MultiWriter(t.Output(), &report)); err != nil {
		t.Fatal(err)
	}
	// Even a slow machine gives each of these many cases.
	for _, rule := range []string{handledInOrder, heardInOrder, attachmentKept, closeHookRuns, alarmRings, alarmNotEarly, partsInOrder, innerOnce, wakesFirst} {
		if strings.Contains(report.String(), " "+rule+":0") {
			t.Errorf("%s judged nothing", rule)
		}
	}
}

// TestScenarios plays every scenario with a fresh seed, as 'go run ./audit -scenarios .' does.
func TestScenarios(t *testing.T) {
	if os.Getenv("BERTH_SOAK") == "" {
		t.Skip("takes half an hour: set BERTH_SOAK")
	}
	log.SetOutput(t.Output())
	defer log.SetOutput(os.Stderr)
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			o := options{seed: 1 + rand.Uint64N(1e9), scenario: sc.name, nodes: 3, rate: scenarioRate, port: ports.Take(t), ending: "heal"}
			if err := audit(t.Context(), o, t.Output()); err != nil {
				t.Fatal(err)
			}
		})
	}
}
