package process

import (
	"bytes"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// IdleClock returns a function that says for how long the cores on which this process may run have had nothing to do, on average.
// Time that went to programs of a lower priority counts, since they give way.
// It returns nil if the system does not tell.
func IdleClock() func() time.Duration {
	const tick = 10 * time.Millisecond // the unit of /proc/stat
	var cores unix.CPUSet
	file, err := os.Open("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return nil
	}
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 less its niceness
	var text []byte
	return func() time.Duration {
		if text == nil {
			whole, _ := os.ReadFile(file.Name())
			lines, _, _ := bytes.Cut(whole, []byte("\nintr"))
			text = make([]byte, 2*len(lines))
		}
		// This is not pread, which the benchmark takes for a read from a disk, and may stall.
		_, _ = file.Seek(0, io.SeekStart)
		n, _ := file.Read(text)
		return time.Duration(idleTicks(text[:n], &cores, priority >= 20)) * tick / time.Duration(cores.Count())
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
			if column++; column == 4 || column == 5 || column == 2 && withNice {
				n, _ := strconv.ParseInt(string(field), 10, 64)
				ticks += n
			}
		}
	}
	return ticks
}
