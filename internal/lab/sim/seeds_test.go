package sim_test

import (
	"flag"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/internal/gateway"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed to play")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to play; with 1, its story is told even if it passes")
	verbose   = flag.Bool("logs", false, "add the nodes' logs, and all that clients suffer, to stories")
	messages  = flag.Bool("messages", false, "add every message to stories")
)

// play runs one seed. A panic anywhere in the cluster is one more breach.
func play(seed uint64) (c *cluster) {
	c = newCluster(seed)
	defer func() {
		if cause := recover(); cause != nil {
			c.breach("panic: %v\n%s", cause, debug.Stack())
		}
		c.tally["seconds of cluster time"] = int(c.Elapsed().Seconds())
	}()
	c.live()
	return c
}

// playAll plays seeds on all cores, and hands over their outcomes one at a time until take returns false.
func playAll(first, count uint64, take func(seed uint64, c *cluster) bool) {
	var next atomic.Uint64
	var turn sync.Mutex
	var players sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				c := play(first + i)
				turn.Lock()
				if !take(first+i, c) {
					next.Store(count)
				}
				turn.Unlock()
			}
		})
	}
	players.Wait()
}

func seeds(short, usual uint64) uint64 {
	switch {
	case *seedCount > 0:
		return *seedCount
	case testing.Short():
		return short
	}
	return usual
}

// mustHappen is what a few hundred seeds are sure to bring about, unless the simulation has lost its bite.
var mustHappen = []string{
	"answers checked exactly", "answers: incomplete", "answers: gap " + string(gateway.Unanswered), "verdicts: late", "verdicts: unknown",
	"answers not wholly observed",
	"hand-overs", "ambushes at an offer of slots", "ambushes at a change of a roster",
	"leaders lost after a draft", "stations stopped by a peer as superseded",
	"queries made again under their ids",
	"confirmed drafts", "extracts", "thinned deliveries", "panes between territories", "frames repaired",
	"coordinator: changing a group", "coordinator: replacing a lost group", "coordinator: retiring a layout",
}

func TestThePromisesHoldThroughAnyFaults(t *testing.T) {
	const usual, mostStories = 270, 3
	count, total := seeds(4, usual), tally{}
	playAll(*firstSeed, count, func(seed uint64, c *cluster) bool {
		for name, n := range c.tally {
			total[name] += n
		}
		if c.breached != "" {
			total["seeds that failed"]++
			t.Errorf("seed %d: %s", seed, c.breached)
		}
		if count == 1 || c.breached != "" && total["seeds that failed"] <= mostStories {
			t.Logf("go test ./internal/lab/sim -run Promises -v -seeds 1 -seed %d [-logs] [-messages]\n%s", seed, strings.Join(c.lines, "\n"))
		}
		return !t.Failed() || flag.Lookup("test.failfast").Value.String() != "true"
	})
	t.Logf("%d seeds:%v", count, total)
	for _, name := range mustHappen {
		if count >= usual && total[name] == 0 && !t.Failed() {
			t.Errorf("no seed led to any %q", name)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	defer func(was bool) { *verbose = was }(*verbose)
	*verbose = false
	playAll(*firstSeed, seeds(2, 12), func(seed uint64, c *cluster) bool {
		again := play(seed)
		if c.Trace() != again.Trace() || !slices.Equal(c.lines, again.lines) {
			t.Errorf("seed %d: the trace is %x, and then %x", seed, c.Trace(), again.Trace())
		}
		return true
	})
}
