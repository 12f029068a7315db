package state

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

func TestACursorThatIsNeverReadExpires(t *testing.T) {
	c := kv.OpenCursor(open(t, vfs.NewMem(), "data").Reader(0), nil, []byte{0xff}).(*cursor)
	if c.expiry == nil || !c.expiry.Reset(time.Hour) {
		t.Fatal("it would pin Pebble's files until a restart")
	}
}
