package process

import (
	"bytes"
	"io"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IdleClock returns a function that says for how long the cores on which this process may run have had nothing to do, on average.
// Time that went to programs of a lower priority counts, since they give way.
// It returns nil if the system does not tell.
func IdleClock() func() time.Duration {
	const tick = 10 * time.Millisecond // the unit of /proc/stat
	var cores unix.CPUSet
	stat := openProc("/proc/stat", "\nintr")
	if stat == nil || unix.SchedGetaffinity(0, &cores) != nil {
		return nil
	}
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 less its niceness
	count := time.Duration(cores.Count())
	exact := func() time.Duration { return time.Duration(idleTicks(stat(), &cores, priority >= 20)) * tick / count }
	uptime := openProc("/proc/uptime", "\n")
	if uptime == nil || bytes.Count(stat(), []byte("\ncpu")) != cores.Count() { // /proc/uptime has only the sum of all cores.
		return exact
	}
	c := &idleClock{exact: exact, least: func() time.Duration {
		_, idle, _ := bytes.Cut(bytes.TrimSpace(uptime()), []byte(" "))
		seconds, _ := strconv.ParseFloat(string(idle), 64)
		return time.Duration(seconds / float64(count) * float64(time.Second))
	}}
	return func() time.Duration { return c.read(Stopwatch()) }
}

// An idleClock measures the cores' idle time. The exact figure, from /proc/stat, takes the kernel 0.1 ms. So it uses
// a cheap lower bound, from /proc/uptime, for as long as the bound shows the cores to be mostly idle.
type idleClock struct {
	exact, least func() time.Duration

	total          time.Duration
	bound, boundAt time.Duration
	rest, restAt   time.Duration // by how much the exact figure was last found to be above the bound
}

func (c *idleClock) read(now time.Duration) time.Duration {
	bound, span := c.least(), now-c.boundAt
	c.total += bound - c.bound
	if bound-c.bound < span/2 || c.restAt == 0 {
		rest := c.exact() - bound
		c.total += time.Duration(float64(rest-c.rest) * float64(span) / float64(max(now-c.restAt, 1)))
		c.rest, c.restAt = rest, now
	}
	c.bound, c.boundAt = bound, now
	return c.total
}

// openProc returns a function that reads one of the kernel's files afresh, at least up to some text, or nil if
// there is no such file. Its reads bypass Go's scheduler, which would otherwise wake its monitor thread.
func openProc(name, upTo string) func() []byte {
	whole, _ := os.ReadFile(name)
	fd, err := unix.Open(name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	wanted, _, _ := bytes.Cut(whole, []byte(upTo))
	text := make([]byte, 2*len(wanted)+32)
	return func() []byte {
		// This is not pread, which the benchmark takes for a read from a disk, and may stall.
		_, _, _ = unix.RawSyscall(unix.SYS_LSEEK, uintptr(fd), 0, io.SeekStart)
		n, _, _ := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&text[0])), uintptr(len(text)))
		return text[:max(int(n), 0)]
	}
}

// idleTicks adds up the columns idle, iowait and perhaps nice of some cores' lines, such as "cpu3 user nice system idle iowait ...".
func idleTicks(text []byte, cores *unix.CPUSet, withNice bool) (ticks int64) {
	for line := range bytes.Lines(text) {
		name, columns, _ := bytes.Cut(line, []byte(" "))
		if core, err := strconv.Atoi(string(bytes.TrimPrefix(name, []byte("cpu")))); err != nil || !cores.IsSet(core) {
			continue
		}
		column := 0
		for field := range bytes.FieldsSeq(columns) {
			column++
			if column == 4 || column == 5 || column == 2 && withNice {
				n, _ := strconv.ParseInt(string(field), 10, 64)
				ticks += n
			}
		}
	}
	return ticks
}
