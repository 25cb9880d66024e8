// Command framefiles writes a city's frames to one disk in each of the ways that were considered
// for the archive, and measures what that costs and how it delays a log's syncs. See journal/frames-on-disk.md.
package main

import (
	"bufio"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	stations, groups = 400, 3
	frameBytes       = 30_000
	cutEvery         = 20 // seconds between the moments at which a station needs its frames durable
)

// A way returns how one station adds a frame, and how it makes all of them durable.
type way func(dir string) (add func([]byte), secure func())

var ways = map[string]way{
	"file-per-frame": func(dir string) (func([]byte), func()) {
		var open []*os.File
		return func(frame []byte) {
				f := must(os.CreateTemp(dir, ""))
				must(f.Write(frame))
				open = append(open, f)
			}, func() {
				for _, f := range append(open, must(os.Open(dir))) {
					f.Sync()
					f.Close()
				}
				open = nil
			}
	},
	"sync-per-frame": func(dir string) (func([]byte), func()) {
		f := must(os.CreateTemp(dir, ""))
		return func(frame []byte) { must(f.Write(frame)); f.Sync() }, func() {}
	},
	"append": func(dir string) (func([]byte), func()) {
		f := must(os.CreateTemp(dir, ""))
		return func(frame []byte) { must(f.Write(frame)) }, func() { f.Sync() }
	},
	"gather": func(dir string) (func([]byte), func()) {
		f := must(os.CreateTemp(dir, ""))
		var gathered [][]byte
		return func(frame []byte) { gathered = append(gathered, frame) }, func() {
			w := bufio.NewWriterSize(f, 256<<10)
			for _, frame := range gathered {
				must(w.Write(frame))
			}
			w.Flush()
			f.Sync()
			gathered = nil
		}
	},
}

func main() {
	name := flag.String("way", "gather", "file-per-frame, sync-per-frame, append or gather")
	seconds := flag.Int("seconds", 40, "length of the run")
	flag.Parse()
	root := must(os.MkdirTemp("", "framefiles"))
	defer os.RemoveAll(root)
	frame := make([]byte, frameBytes)
	rand.Read(frame)

	var running sync.WaitGroup
	start := time.Now()
	for station := range stations {
		add, secure := ways[*name](must(os.MkdirTemp(root, "")))
		running.Go(func() {
			for second := 1; second <= *seconds; second++ {
				time.Sleep(time.Until(start.Add(time.Duration(second) * time.Second)))
				for range groups {
					add(slices.Clone(frame))
				}
				if (second+station)%cutEvery == 0 {
					secure()
				}
			}
		})
	}
	syncs := probe(filepath.Join(root, "log"), start.Add(time.Duration(*seconds)*time.Second))
	running.Wait()
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	fmt.Printf("%-15s %.3f cores, %d MB; a log's sync: p50 %v, p99 %v, max %v\n", *name,
		float64(usage.Utime.Nano()+usage.Stime.Nano())/float64(time.Since(start)), usage.Maxrss>>10,
		syncs[len(syncs)/2], syncs[len(syncs)*99/100], syncs[len(syncs)-1])
}

// probe overwrites and syncs a file as a log does, and returns how long each time took, in order.
func probe(path string, until time.Time) (took []time.Duration) {
	f, entry := must(os.Create(path)), make([]byte, 16<<10)
	for ; time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		must(f.WriteAt(entry, 0))
		syscall.Fdatasync(int(f.Fd()))
		took = append(took, time.Since(began).Round(10*time.Microsecond))
	}
	slices.Sort(took)
	return took
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
