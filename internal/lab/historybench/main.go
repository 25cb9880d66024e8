// Command historybench times the history of a city's streets through a gridline program, and checks what it gives.
//
//	historybench -program bin/gridline -dir DATA fill     registers the streets, and writes their bins straight into the store
//	historybench -program bin/gridline -dir DATA period   asks for one answer for each street, over all those days
//	historybench -program bin/gridline -dir DATA week     saves a week of them by quarter hours
//	historybench -program bin/gridline -dir DATA file     makes a file of readings
//	historybench -program bin/gridline -dir DATA import   imports that into a new cluster
//
// It also builds in the source of 0.7.0, whose store it then writes.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
)

var (
	program  = flag.String("program", "bin/gridline", "the program to time")
	dir      = flag.String("dir", "historybench-data", "where the data is kept between runs")
	streets  = flag.Int("streets", 3200, "how many queries there are")
	days     = flag.Int("days", 365, "of history")
	readings = flag.Int("readings", 100_000_000, "in the file, which is of those days, or at most a week")
	seed     = flag.Uint64("seed", 1, "of the made-up traffic")
	format   = flag.String("format", "csv", "in which the week is saved")
	archived = flag.Bool("archive", false, "the city has an archive")
	hold     = flag.Duration("hold", 0, "how long the cluster stays up after the work, for trying other things")

	ctx = context.Background()
)

const binMS, dayMS = 300_000, 86400_000

func main() {
	flag.Parse()
	work := map[string]func(){"fill": fill, "period": askPeriod, "week": saveWeek, "file": makeFile, "import": importFile}[flag.Arg(0)]
	if work == nil {
		log.Fatal("say fill, period, week, file or import")
	}
	must(0, os.MkdirAll(*dir, 0o755))
	work()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func expect(holds bool, format string, args ...any) {
	if !holds {
		log.Panicf("wrong: "+format, args...)
	}
}

// endMS is the midnight at which the data ends. It is that before the first run.
func endMS() int64 {
	mark := filepath.Join(*dir, "begun")
	must(os.OpenFile(mark, os.O_CREATE, 0o644)).Close()
	return must(os.Stat(mark)).ModTime().UnixMilli() / dayMS * dayMS
}

// A running cluster has the streets' queries.
type running struct {
	*client.Client
	dir     string
	up      *exec.Cmd
	queries []api.Registered // in order of generation
}

func start(name string) *running {
	r := &running{dir: filepath.Join(*dir, name)}
	_ = os.Remove(filepath.Join(r.dir, "cluster.json"))
	r.up = exec.Command(*program, "up", "--city", writeCity(), "--dir", r.dir, "--gateways", "1")
	r.up.Env, r.up.Stderr = append(os.Environ(), "GRIDLINE_MEMORY_MB=8000"), must(os.Create(r.dir+".log"))
	must(0, r.up.Start())
	for deadline := time.Now().Add(time.Minute); r.Client == nil; time.Sleep(100 * time.Millisecond) {
		if m, err := cluster.ReadManifest(r.dir); err == nil {
			r.Client = must(client.New(must(m.Options())))
		}
		expect(time.Now().Before(deadline), "the cluster does not start: see %s.log", r.dir)
	}
	if len(must(r.Queries(ctx))) == 0 {
		must(0, harness.AddStreetCorridors(ctx, r.Client, api.Collection{WindowS: 300, RefreshS: 10}))
	}
	r.queries = must(r.Queries(ctx))
	slices.SortFunc(r.queries, func(a, b api.Registered) int { return int(a.Generation - b.Generation) })
	return r
}

func (r *running) stop() {
	time.Sleep(*hold)
	_ = r.up.Process.Signal(syscall.SIGTERM)
	_ = r.up.Wait()
}

// run returns what a command has taken, with the seconds last.
func (r *running) run(args ...string) string {
	command, began := exec.Command(*program, append(args, "--dir", r.dir)...), time.Now()
	output, err := command.CombinedOutput()
	expect(err == nil, "%v: %s", err, output)
	took := command.ProcessState
	return fmt.Sprintf("the command took %.1f CPU-s and %d MB; %.2f seconds",
		(took.UserTime() + took.SystemTime()).Seconds(), took.SysUsage().(*syscall.Rusage).Maxrss>>10, time.Since(began).Seconds())
}
