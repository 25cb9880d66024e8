// Command hostile does the worst that we could think of to a running cluster, with one token, and
// counts what it was told. Run it beside "gridline-lab bench", whose report then shows what others noticed.
//
//	gridline-lab bench --stations 64 --queries 800 --seconds 40 --dir /var/tmp/run &
//	go run ./hostile -dir /var/tmp/run/gridline-bench-*
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
)

var (
	dir     = flag.String("dir", "gridline-data", "the cluster's folder")
	length  = flag.Duration("for", 30*time.Second, "how long to go on")
	asRoot  = flag.Bool("root", false, "use the root token, to see what happens without limits")
	kind    = flag.Int("kind", -1, "make only one kind of costly query, from 0 to 3")
	attacks = flag.String("attacks", "strangers,requests,subscribers,queries,questions,bodies,streams", "which; \"crowding\" sends readings that are saved, and so spoils the benchmark's check")
)

// A foe is one token, and what it knows of the cluster.
type foe struct {
	client.Options
	ctx  context.Context
	city api.City

	running sync.WaitGroup
	mu      sync.Mutex
	told    map[string]int
}

func main() {
	flag.Parse()
	f := &foe{told: map[string]int{}}
	if err := f.enrol(); err != nil {
		log.Fatal(err)
	}
	var stop context.CancelFunc
	f.ctx, stop = context.WithTimeout(context.Background(), *length)
	defer stop()
	known := map[string]func(){
		"strangers": f.strangers, "requests": f.requests, "subscribers": f.subscribers, "queries": f.queries,
		"questions": f.questions, "bodies": f.bodies, "streams": f.streams, "crowding": f.crowding,
	}
	for name := range strings.SplitSeq(*attacks, ",") {
		if known[name] == nil {
			log.Fatalf("there is no attack %q", name)
		}
		known[name]()
	}
	f.running.Wait()
	for _, what := range slices.Sorted(maps.Keys(f.told)) {
		fmt.Printf("%10d  %s\n", f.told[what], what)
	}
}

// enrol gets a token with the usual limits, and every right but to administer.
func (f *foe) enrol() error {
	manifest, err := cluster.ReadManifest(*dir)
	if err != nil {
		return err
	}
	if f.Options, err = manifest.Options(); err != nil {
		return err
	}
	root, err := client.New(f.Options)
	if err != nil {
		return err
	}
	if f.city, err = root.City(context.Background()); err != nil || *asRoot {
		return err
	}
	token, err := root.CreateToken(context.Background(), fmt.Sprint("hostile-", time.Now().Unix()),
		api.Grant{Rights: []string{api.RightSend, api.RightRead, api.RightManage}})
	f.Token = token.Secret
	return err
}

// swarm repeats something from many goroutines until the time is up. Each call says how it went.
func (f *foe) swarm(name string, goroutines int, try func(i int) (outcome any)) {
	for i := range goroutines {
		f.running.Go(func() {
			for ; f.ctx.Err() == nil; i += goroutines {
				if outcome := try(i); f.ctx.Err() == nil {
					f.count(fmt.Sprint(name, ": ", outcome), 1)
				}
			}
		})
	}
}

func (f *foe) count(what string, n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.told[what] += n
}
