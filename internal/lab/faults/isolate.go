//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

const isolatedVariable = "GRIDLINE_FAULTS_ISOLATED"

// Isolated reports whether this is the process that Isolate started.
func Isolated() bool { return os.Getenv(isolatedVariable) != "" }

// Isolate runs this program's command line again in user, mount and network namespaces of its own, and returns its exit code.
// Nothing that it mounts or sends can be seen from outside, and it may do those things whoever started it.
func Isolate(ctx context.Context) (code int, err error) {
	if err := Possible(); err != nil {
		return 0, err
	}
	command := isolated(ctx, os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	runtime.LockOSThread() // the child dies with the thread that started it
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return 0, err
	}
	command.Wait()
	return command.ProcessState.ExitCode(), nil
}

// Possible says why no run can be made on this machine, or returns nil.
func Possible() error {
	for _, device := range []string{"/dev/fuse", "/dev/net/tun"} {
		f, err := os.OpenFile(device, os.O_RDWR, 0)
		if err != nil {
			return fmt.Errorf("faults are made through %s: %w", device, err)
		}
		f.Close()
	}
	// The kernel makes the namespaces before it finds that there is nothing to run.
	probe := isolated(context.Background())
	probe.Path = "/proc/self/nothing"
	if err := probe.Run(); !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("this system does not allow user namespaces; try as root: %w", err)
	}
	return nil
}

func isolated(ctx context.Context, args ...string) *exec.Cmd {
	self, _ := os.Executable() // without it, Start fails
	command := exec.CommandContext(ctx, self, args...)
	command.Env = append(os.Environ(), isolatedVariable+"=1")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		UidMappings:  []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings:  []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		Pdeathsig:    syscall.SIGKILL,
	}
	return command
}
