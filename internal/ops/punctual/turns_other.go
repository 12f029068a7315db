//go:build !linux

package punctual

// TakeShortTurns has nothing to ask of other kernels.
func TakeShortTurns() {}

// TakeUsualTurns has nothing to undo.
func TakeUsualTurns() {}
