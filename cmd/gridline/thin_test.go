package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestBridgesThatThinPollAtTheSameTimesWheneverTheyStarted(t *testing.T) {
	c := gtfsCommand{Every: 5 * time.Second, thinFlag: thinFlag{Thin: 15 * time.Second}}
	began := time.Unix(1_800_000_000, 0)
	first := c.pollAfter(began)
	for later := time.Duration(0); later < 20*time.Second; later += 370 * time.Millisecond {
		fetched := began.Add(later)
		due := c.pollAfter(fetched)
		if due.Sub(first)%c.Every != 0 || due.Sub(fetched) < c.Every*9/10 || c.pollAfter(due.Add(time.Millisecond)).Sub(due) != c.Every {
			t.Errorf("after a poll at %v the next is at %v, and another bridge's at %v", fetched, due, first)
		}
	}
}

func TestKafkaSourcesThinAsOneThroughPartitionsAndARestart(t *testing.T) {
	t.Parallel()
	const vehicles = 50
	f, messages := startBroker(t).newFeed(t, "frequent", 20_000), int64(0)
	// A vehicle's reports take turns among the partitions. They are within seconds, so nearly always of one interval.
	report := func() {
		at := time.Now().UnixMilli()
		for vehicle := range vehicles {
			for i := range int64(20) {
				f.publish(fmt.Appendf(nil, `{"vehicle":"%d","time_ms":%d,"lon":%f,"lat":%f,"speed_mps":9}`, vehicle, at+i, f.box[0]+0.001, f.box[1]+0.001), time.Now())
				messages++
			}
		}
		check(t, f.Flush(t.Context()))
		f.awaitCommitted(t, messages)
	}
	sources := []*harness.Program{f.source("--thin 1h --name a"), f.source("--thin 1h --name b")}
	f.awaitMembers(f.group, 2)
	report()
	for _, source := range sources {
		crash(source)
	}
	f.source("--thin 1h --name a")
	f.source("--thin 1h --name b")
	f.awaitMembers(f.group, 2)
	report()
	if saved := f.count(t, api.Measures{}); saved < vehicles || saved > vehicles*5/4 {
		t.Errorf("%d readings of %d vehicles are saved", saved, vehicles)
	}
}
