// Syncs measures the ways in which many stations on one machine can each make a round durable.
//
//	go run ./syncs -dir /var/tmp
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	dir      = flag.String("dir", os.TempDir(), "a folder on the disk to measure")
	stations = flag.Int("stations", 400, "processes")
	size     = flag.Int("size", 80<<10, "bytes in a round, a multiple of 4096")
	rounds   = flag.Int("rounds", 16, "rounds, four a second")
	ways     = flag.String("ways", "append,ahead,overwrite,direct-append,direct-allocated,direct-overwrite", "what to measure")
	child    = flag.Int64("child", 0, "be one station, which starts at this Unix second")
)

type result struct {
	CPU   time.Duration
	Waits []time.Duration
}

func main() {
	if flag.Parse(); *child != 0 {
		check(json.NewEncoder(os.Stdout).Encode(station(*ways, time.Unix(*child, 0))))
		return
	}
	for way := range strings.SplitSeq(*ways, ",") {
		results := make([]result, *stations)
		start := fmt.Sprint(time.Now().Unix() + 3)
		var wg sync.WaitGroup
		for i := range results {
			wg.Go(func() {
				out, err := exec.Command(os.Args[0], append(os.Args[1:len(os.Args):len(os.Args)], "-ways", way, "-child", start)...).Output()
				check(err)
				check(json.Unmarshal(out, &results[i]))
			})
		}
		wg.Wait()
		var all result
		for _, r := range results {
			all.CPU, all.Waits = all.CPU+r.CPU, append(all.Waits, r.Waits...)
		}
		slices.Sort(all.Waits)
		n := len(all.Waits)
		fmt.Printf("%-17s %.2f cores   p50 %v   p99 %v\n", way, all.CPU.Seconds()*4/float64(*rounds),
			all.Waits[n/2].Round(time.Millisecond/10), all.Waits[n*99/100].Round(time.Millisecond/10))
	}
}

func station(way string, start time.Time) (r result) {
	runtime.GOMAXPROCS(1)
	flags := os.O_CREATE | os.O_RDWR
	if strings.HasPrefix(way, "direct") {
		flags |= syscall.O_DIRECT
	}
	f, err := os.OpenFile(fmt.Sprintf("%s/syncs-%d", *dir, os.Getpid()), flags, 0o600)
	check(err)
	check(os.Remove(f.Name()))
	total := *rounds * *size
	buf, err := syscall.Mmap(-1, 0, total+*size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_POPULATE)
	check(err)
	write := func(n, at int) {
		_, err := f.WriteAt(buf[:n], int64(at))
		check(err)
		check(syscall.Fdatasync(int(f.Fd())))
	}
	switch {
	case strings.HasSuffix(way, "overwrite"):
		write(total, 0)
	case strings.HasSuffix(way, "allocated"):
		check(syscall.Fallocate(int(f.Fd()), 0, 0, int64(total)))
	}

	before := cpu()
	for i := range *rounds {
		due := start.Add(time.Duration(i) * time.Second / 4)
		time.Sleep(time.Until(due))
		if way == "ahead" && i == os.Getpid()%(*rounds-2) { // Zeros for the rounds to come, once in a run.
			write(total, i**size)
		} else {
			write(*size, i**size)
		}
		r.Waits = append(r.Waits, time.Since(due))
	}
	r.CPU = cpu() - before
	time.Sleep(time.Second / 2) // Freeing the file would disturb the others.
	return r
}

func cpu() time.Duration {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
