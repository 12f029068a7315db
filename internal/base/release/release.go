// Package release says which release of Berth this program is.
package release

import (
	"runtime/debug"
	"sync"
)

const (
	// Number ends in "-dev" between releases. The TypeScript SDK's package.json has the same.
	Number = "0.4.0-dev"
	// First is the release whose nodes do not report one.
	First = "0.1.0"
)

// commitDigits is how many git shows in a repository of this size.
const commitDigits = 8

// String returns the release and the commit, as in "0.2.0+1a2b3c4d". A build from outside a checkout has Go's version of the
// module in place of the commit, and one with uncommitted changes ends in ".modified". `go run` records no commit.
var String = sync.OnceValue(func() string {
	build, _ := debug.ReadBuildInfo()
	return describe(build)
})

func describe(build *debug.BuildInfo) string {
	if build == nil {
		return Number + "+unknown"
	}
	settings := map[string]string{}
	for _, s := range build.Settings {
		settings[s.Key] = s.Value
	}
	module := &build.Main
	if module.Replace != nil {
		module = module.Replace
	}
	switch commit := settings["vcs.revision"]; {
	case len(commit) >= commitDigits && settings["vcs.modified"] == "true":
		return Number + "+" + commit[:commitDigits] + ".modified"
	case len(commit) >= commitDigits:
		return Number + "+" + commit[:commitDigits]
	case module.Version != "" && module.Version != "(devel)":
		return Number + "+" + module.Version
	}
	return Number + "+unknown"
}
