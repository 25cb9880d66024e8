// Referee puts the load of `gridline-lab bench` on another system, and judges its answers.
//
// It makes the same city, traffic and queries from the same seed, and writes the queries and a
// ready-made cell index to a folder. It starts the peer, sends it the readings in real time, notes
// when each answer comes, and reads the peer's CPU time from the kernel. Then it holds a sample of
// the answers against the exact ones, with the checker that judges Gridline.
//
// Wherever there was a choice, the peer gets the easier task. ../README.md lists those favours,
// and describes the files and the two streams.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/lab/bench"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// grace is how long after its end a second is declared complete, as in Gridline.
	grace = 500 * time.Millisecond
	// lastCall is how long answers are waited for after the last window's end.
	lastCall = 10 * time.Second
	// startUp is how long a peer may take to load the index and connect.
	startUp = 3 * time.Minute
)

// Options describe a run.
type Options struct {
	Stations int     `json:"stations"`
	Rate     int     `json:"rate"`
	Queries  int     `json:"queries"`
	Seed     uint64  `json:"seed"`
	Seconds  int     `json:"seconds"`
	WarmUp   int     `json:"warm_up_s"`
	Checks   int     `json:"checks"`
	Snapped  bool    `json:"snapped"`
	CellM    float64 `json:"cell_m"`
	Levels   []int   `json:"levels"`

	Command []string `json:"-"`
}

func main() {
	o, keep, err := parseFlags()
	if err == nil {
		err = run(o, keep)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "referee:", err)
		os.Exit(1)
	}
}

func parseFlags() (o Options, keep string, err error) {
	scale := flag.Float64("scale", 1, "stations, readings and queries, as a multiple of the city profile's")
	levels := flag.String("levels", "2,4", "the sizes of shared tiles: one of level n is 2^n cells wide")
	flag.Uint64Var(&o.Seed, "seed", 1, "of the city, the traffic and the queries")
	flag.IntVar(&o.Seconds, "seconds", 120, "length of the run")
	flag.IntVar(&o.WarmUp, "warm-up", 10, "seconds whose cores and latencies do not count")
	flag.IntVar(&o.Checks, "checks", 20_000, "about how many answers to check exactly")
	flag.BoolVar(&o.Snapped, "snapped", false, "give the peer each area as the cells whose centres it holds")
	flag.Float64Var(&o.CellM, "cell-m", 100, "side of the index's cells, in metres")
	flag.StringVar(&keep, "keep", "", "write the queries and the index to this folder, and leave them there")
	flag.Parse()

	city, _ := bench.Named("city")
	scaled := func(n int) int { return int(float64(n)**scale + 0.5) }
	o.Stations, o.Rate, o.Queries, o.Command = scaled(city.Stations), scaled(city.Rate), scaled(city.Queries), flag.Args()
	o.Levels = []int{0}
	for text := range strings.FieldsFuncSeq(*levels, func(r rune) bool { return r == ',' }) {
		level, err := strconv.Atoi(text)
		if err != nil || level <= o.Levels[len(o.Levels)-1] || level > 7 {
			return o, "", errors.New("--levels: want rising numbers from 1 to 7")
		}
		o.Levels = append(o.Levels, level)
	}
	if len(o.Command) == 0 || o.Stations < 3 || o.WarmUp < 0 || o.Seconds <= o.WarmUp {
		return o, "", errors.New("want a --scale of at least 0.01, more --seconds than --warm-up, and after the flags the peer's command")
	}
	return o, keep, nil
}

func run(o Options, dir string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	w, err := newWorkload(o)
	if err != nil {
		return err
	}
	if dir == "" {
		if dir, err = os.MkdirTemp("", "gridline-peer-"); err != nil {
			return err
		}
		defer os.RemoveAll(dir)
	}
	if err := w.write(dir); err != nil {
		return err
	}
	report, heard, err := race(ctx, w, dir)
	if err != nil {
		return err
	}
	report.judge(ctx, w, heard)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}

// race runs the peer under the load. The peer has ended when it returns.
func race(ctx context.Context, w *workload, dir string) (*Report, *audience, error) {
	readings, err1 := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	answers, err2 := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err := errors.Join(err1, err2); err != nil {
		return nil, nil, err
	}
	defer answers.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { readings.Close() })

	peer := exec.CommandContext(ctx, w.Command[0], w.Command[1:]...)
	peer.Env = append(os.Environ(), "PEER_DIR="+dir, "PEER_READINGS="+port(readings), "PEER_ANSWERS="+port(answers))
	peer.Stdout, peer.Stderr = os.Stderr, os.Stderr
	if err := peer.Start(); err != nil {
		cancel(err)
		return nil, nil, err
	}
	ended := make(chan struct{})
	go func() {
		cancel(fmt.Errorf("the peer ended early: %v", peer.Wait()))
		close(ended)
	}()
	defer func() { cancel(nil); <-ended }()

	readings.SetDeadline(time.Now().Add(startUp))
	feed, err := readings.Accept()
	if err != nil {
		return nil, nil, errors.Join(context.Cause(ctx), err)
	}
	context.AfterFunc(ctx, func() { feed.Close() })
	start := reading.SecondOf(time.Now().UnixMilli()) + 3
	heard := newAudience(w, start)
	go heard.listen(answers)
	go w.send(ctx, feed, start)

	report := &Report{Options: w.Options, Cells: w.grid.Cells()}
	if err := report.meter(ctx, peer.Process.Pid, start); err != nil {
		return nil, nil, errors.Join(context.Cause(ctx), err)
	}
	for giveUp := time.Now().Add(lastCall); !heard.complete() && time.Now().Before(giveUp); {
		load.SleepUntil(ctx, time.Now().Add(50*time.Millisecond))
	}
	return report, heard, context.Cause(ctx)
}

func port(l *net.TCPListener) string { return strconv.Itoa(l.Addr().(*net.TCPAddr).Port) }

func instant(s reading.Second) time.Time { return time.UnixMilli(s.Millis()) }
