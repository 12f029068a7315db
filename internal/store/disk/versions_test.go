package disk

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/wire"
)

func TestRaisedVersionsSurviveACrashAndNeverFall(t *testing.T) {
	fsys, owner := vfs.NewCrashableMem(), Owner{Cluster: "c", Node: 1}
	if err := Create(fsys, "data", owner); err != nil {
		t.Fatal(err)
	}
	var salt uint32
	for i, step := range []struct {
		raise *wire.Versions
		want  string // format, floor and active version
	}{
		{nil, "5 1 1"}, // so the first release opens what this one has made
		{&wire.Versions{Floor: 2}, "6 2 1"},
		{&wire.Versions{Floor: 2, Active: 2}, "6 2 2"},
		{&wire.Versions{Floor: 1, Active: 1}, "6 2 2"},
	} {
		d, err := Open(fsys, "data", owner)
		if err == nil && step.raise != nil {
			err = d.RaiseVersions(step.raise)
		}
		if err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			salt = d.Salt
		}
		fsys = fsys.CrashClone(vfs.CrashCloneCfg{})
		after, err := Open(fsys, "data", owner)
		if err != nil {
			t.Fatal(err)
		}
		if v := after.Versions(); fmt.Sprint(after.Format, v.Floor, v.Active) != step.want || after.Salt != salt || !after.Founder {
			t.Errorf("after step %d and a crash, the label is %+v; want %s", i, after.Label, step.want)
		}
		if err := errors.Join(d.Close(), after.Close()); err != nil {
			t.Fatal(err)
		}
	}
}
