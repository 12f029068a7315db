package wire

import (
	"math"
	"strings"
	"testing"
)

// A home that counted more than the host did would distrust the whole namespace.
func TestAnAlarmsErrorCountsTowardsNoQuota(t *testing.T) {
	text := strings.Repeat("x", 4<<10)
	for _, token := range []string{"", "1.1", "18446744073709551615.18446744073709551615"} {
		for _, payload := range []int{0, 1, 16 << 10} {
			alarm := &Alarm{Due: math.MaxInt64, At: math.MaxInt64, Payload: make([]byte, payload), Failures: 1, Token: token, Error: "earlier"}
			alarm.SetError(text)
			alarm.Failures = math.MaxUint32
			var size Size
			if size.Add([]byte{AlarmPrefix}, Marshal(alarm)); size.State != EntrySize(0, payload) || len(alarm.Error) < 48 {
				t.Errorf("with the token %q and a payload of %d, it counts as %d and says %q", token, payload, size.State, alarm.Error)
			}
		}
	}
}
