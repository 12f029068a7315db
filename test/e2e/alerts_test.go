package e2e

import (
	"os/exec"
	"testing"
)

func TestAlertsFireOnlyWhenTheyShould(t *testing.T) {
	program, err := exec.LookPath("../../bin/promtool")
	if err != nil {
		t.Skip("run `make promtool` first")
	}
	run(t, ".", program, "test", "rules", "testdata/alerts.yml")
}
