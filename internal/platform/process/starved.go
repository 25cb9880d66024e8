package process

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// threadTimes is for how long the process's threads have run, and for how long they were ready to run and had no core.
type threadTimes struct{ ran, waited time.Duration }

// readThreadTimes returns zero on systems that do not tell.
func readThreadTimes() (sum threadTimes) {
	threads, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range threads {
		var t threadTimes
		text, _ := os.ReadFile(path)
		if _, err := fmt.Sscan(string(text), &t.ran, &t.waited); err == nil {
			sum.ran += t.ran
			sum.waited += t.waited
		}
	}
	return sum
}

// Starved reports whether, since the last call, the process has waited for cores for over half as long as it has run.
// It reads a file for each thread, and is called as a method of the logic.
func (p *Process) Starved() bool {
	before := p.meter.threads
	after := readThreadTimes()
	p.meter.threads = after
	return after.waited-before.waited > (after.ran-before.ran)/2
}
