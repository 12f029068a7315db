package release

import (
	"runtime/debug"
	"testing"
)

func TestEachWayToBuildNamesItsSource(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef"}
	for want, build := range map[string]*debug.BuildInfo{
		"+01234567":          {Settings: []debug.BuildSetting{commit}},
		"+01234567.modified": {Settings: []debug.BuildSetting{commit, {Key: "vcs.modified", Value: "true"}}},
		"+v0.0.0-1-abc":      {Main: debug.Module{Version: "v0.0.0", Replace: &debug.Module{Version: "v0.0.0-1-abc"}}},
		"+unknown":           {Main: debug.Module{Version: "(devel)"}},
	} {
		if got := describe(build); got != Number+want {
			t.Errorf("got %s; want %s", got, Number+want)
		}
	}
}
