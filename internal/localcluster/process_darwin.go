package localcluster

import "syscall"

// getProcessAttributes leaves the child in the parent's process group, since macOS has no parent-death signal.
func getProcessAttributes() *syscall.SysProcAttr { return nil }
