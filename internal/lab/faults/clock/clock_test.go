//go:build linux

package clock

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// TestMain is also a child that prints its two clocks whenever it is sent a line.
func TestMain(m *testing.M) {
	if os.Getenv("TELL_THE_TIME") == "" {
		os.Exit(m.Run())
	}
	born := time.Now()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(time.Now().Unix(), int64(time.Since(born).Seconds()))
	}
}

func TestAShiftMovesTheWallClockAndNoOther(t *testing.T) {
	if !Available {
		t.Skip("not on this processor")
	}
	child := exec.CommandContext(t.Context(), "/proc/self/exe")
	child.Env = []string{"TELL_THE_TIME=1"}
	ask, _ := child.StdinPipe()
	told, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	hoursOff := func() (wall, monotonic time.Duration) {
		var seconds, age int64
		fmt.Fprintln(ask)
		if _, err := fmt.Fscanln(told, &seconds, &age); err != nil {
			t.Fatal(err)
		}
		return time.Until(time.Unix(seconds, 0)).Round(time.Hour), (time.Duration(age) * time.Second).Round(time.Hour)
	}
	hoursOff()
	before := clockGettimeOf(t, child.Process.Pid)
	for _, by := range []time.Duration{time.Hour, -time.Hour, 0} {
		if err := Shift(child.Process.Pid, by); err != nil {
			t.Fatal(err)
		}
		if wall, monotonic := hoursOff(); wall != by || monotonic != 0 {
			t.Errorf("shifted by %v, the wall clock is off by %v and the monotonic one by %v", by, wall, monotonic)
		}
	}
	if after := clockGettimeOf(t, child.Process.Pid); after != before {
		t.Errorf("the function, in which a thread may be, went from %x to %x", before, after)
	}
}

// clockGettimeOf returns the first instructions of a process's clock_gettime.
func clockGettimeOf(t *testing.T, pid int) [16]byte {
	start, end, err := findVDSO(pid)
	if err != nil {
		t.Fatal(err)
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		t.Fatal(err)
	}
	entry, err := findClockGettime(image)
	if err != nil {
		t.Fatal(err)
	}
	return [16]byte(image[entry:])
}
