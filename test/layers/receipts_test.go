package layers

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// A recovery waits for as long as brief receipts last, whichever host wrote them.
func TestTypeScriptKeepsBriefReceiptsAsLongAsARecoveryWaits(t *testing.T) {
	want := fmt.Sprintf("const LIFE = [%d_000,", int(wire.BriefReceiptLife.Seconds()))
	if !strings.Contains(read(t, "sdk/typescript/src/core/receipts.ts"), want) {
		t.Errorf("receipts.ts lacks %q", want)
	}
}
