package cluster

import "syscall"

// dieWithParent leaves no orphans behind a launcher that is killed.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
