//go:build !linux

package bench

import "syscall"

// endWithParent has nothing to ask of other kernels: there, a generator that is killed outright leaves its cluster running.
func endWithParent() *syscall.SysProcAttr { return nil }
