package directory

import "testing"

func TestTheCacheNeverCutsARecordShort(t *testing.T) {
	for _, size := range []int{1<<16 - 2, 1<<16 + 10} {
		var c cache
		c.put("key", make([]byte, size))
		if got := c.get("key"); got != nil && len(got) != size {
			t.Errorf("%d bytes came back as %d", size, len(got))
		}
	}
}
