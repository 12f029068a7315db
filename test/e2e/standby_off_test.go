package e2e

import (
	"net/http"
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

// Off erases the copies, which are by then all that there is of the destroyed datacenter's actors.
func TestTheStandbyIsNotTurnedOffWhileAHomeIsMissing(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(true)})
	w.until("a replicated write is answered", func() bool {
		return w.once(euCentral, "POST", "k/call/add", "", "Berth-Durability", "replicated").Status == http.StatusOK
	})
	w.must(w.Lose(w.ctx, euCentral))
	if out, err := w.berth("", "namespace", "set", "default", "--standby", "off"); err == nil || !strings.Contains(out, euCentral) {
		t.Fatalf("it is not refused for %s: %v\n%s", euCentral, err, out)
	}
	w.declareLost(euCentral)
	w.until("a datacenter that is declared lost is no obstacle", func() bool {
		_, err := w.berth("", "namespace", "set", "default", "--standby", "off")
		return err == nil
	})
}
