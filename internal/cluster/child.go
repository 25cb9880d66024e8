package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A child is one run of a node.
type child struct {
	process *os.Process
	ended   chan struct{}
	exit    error // once it has ended
}

// Restart runs the command line of a node that is not running.
func (c *Cluster) Restart(name string) error {
	if c.Running(name) {
		return fmt.Errorf("%s is already running", name)
	}
	started, err := spawn(c.Node(name), c.env, c.enter)
	if err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	c.mu.Lock()
	c.children[name] = started
	c.node(name).PID = started.process.Pid
	c.mu.Unlock()
	if c.started == nil {
		return nil
	}
	return c.started(c.Node(name))
}

const centralNice = -10

func spawn(n Node, env []string, enter func(name string) error) (*child, error) {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Env = append(os.Environ(), env...)
	command.Stdout = log
	command.Stderr = log
	command.SysProcAttr = dieWithParent()
	started := make(chan error)
	ch := &child{ended: make(chan struct{})}
	go func() {
		defer close(ch.ended)
		// The parent-death signal fires when the starting thread exits, so this goroutine keeps its thread until the child ends.
		runtime.LockOSThread()
		var err error
		if enter != nil {
			err = enter(n.Name)
		}
		if n.Station == nil {
			// A merger, gateway or coordinator serves many stations, so it must not get only one station's share of busy cores.
			// This takes a privilege, and is left out without it. The child inherits the priority of this thread.
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, centralNice)
		}
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			ch.exit = command.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	ch.process = command.Process
	return ch, nil
}

func (c *Cluster) child(name string) *child {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.children[name]
}

// Running reports whether the process that was last started here for a node is alive.
func (c *Cluster) Running(name string) bool {
	ch := c.child(name)
	if ch == nil {
		return false
	}
	select {
	case <-ch.ended:
		return false
	default:
		return true
	}
}

// Signal sends a signal, such as SIGSTOP or SIGCONT, to a node if it is running.
func (c *Cluster) Signal(name string, signal syscall.Signal) {
	if ch := c.child(name); ch != nil {
		ch.process.Signal(signal)
	}
}

// Kill ends a node with SIGKILL, and waits until it is gone.
func (c *Cluster) Kill(name string) {
	if ch := c.child(name); ch != nil {
		ch.process.Kill()
		<-ch.ended
	}
}

// Terminate asks a node to stop, and kills it if it does not.
func (c *Cluster) Terminate(name string) {
	if ch := c.child(name); ch != nil {
		ch.process.Signal(syscall.SIGTERM)
		ch.process.Signal(syscall.SIGCONT)
		select {
		case <-ch.ended:
		case <-time.After(stopTimeout):
			c.Kill(name)
		}
	}
}

// ExitReason says why a node that is not running stopped.
func (c *Cluster) ExitReason(name string) string {
	return fmt.Sprintf("%s (%v)", exitLine(c.Node(name).Log), cmp.Or(c.child(name).exit, errors.New("exit status 0")))
}

// exitLine is the line of a log that best says why its node stopped.
func exitLine(log string) string {
	text, _ := os.ReadFile(log)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for _, line := range slices.Backward(lines) {
		if slices.ContainsFunc([]string{"panic:", "fatal error:", "runtime/cgo:", "gridline: error:"}, func(start string) bool { return strings.HasPrefix(line, start) }) {
			return line
		}
	}
	return lines[len(lines)-1]
}
