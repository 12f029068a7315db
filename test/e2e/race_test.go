//go:build race

package e2e

// When the tests look for data races, so do the processes that they start.
func init() { buildFlags = append(buildFlags, "-race") }
