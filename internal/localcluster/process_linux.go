package localcluster

import "syscall"

// getProcessAttributes makes the kernel kill the child when the parent dies. The separate process group keeps a
// terminal's SIGINT from the child, so that the parent decides the order of shutdown.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
