package bench

import "syscall"

// endWithParent keeps a cluster from outliving a generator that is killed.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }
