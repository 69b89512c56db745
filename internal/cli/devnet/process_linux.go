package devnet

import "syscall"

// newProcessAttributes keeps a terminal's Ctrl-C from the nodes, which their
// parent stops itself, and kills them if the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
