package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAStationThatWasGivenUpStopsWhenItComesBackAndNoReadingIsLost(t *testing.T) {
	t.Parallel()
	t.Run("replaced with an empty folder", func(t *testing.T) { comeBackAfterReplacement(t, false) })
	t.Run("replaced with a copy of its folder", func(t *testing.T) {
		long.Waits(t, "it waits for a second replacement")
		comeBackAfterReplacement(t, true)
	})
}

// comeBackAfterReplacement leaves readings with one station and the replacement of another, and then lets the
// replaced process meet the third. All three groups are on these stations, so it has every role.
func comeBackAfterReplacement(t *testing.T, copyFolder bool) {
	const upToDate, replaced, lagging = "station-0", "station-1", "station-2"
	tc := harness.Start(t, harness.City(3), nil)
	tc.Signal(replaced, syscall.SIGSTOP)
	folder := t.TempDir()
	address := harness.FreeAddress(t)
	if copyFolder {
		check(t, os.CopyFS(folder, os.DirFS(tc.Node(replaced).DataDir)))
	}
	replacement, err := tc.Duplicate(replaced, map[string]string{"--dir": folder, "--http": address, "--listen": "127.0.0.1:0"})
	check(t, err)
	t.Cleanup(func() { replacement.Kill(replaced) })
	check(t, replacement.AwaitHealthy(t.Context(), replaced))

	tc.Signal(lagging, syscall.SIGSTOP)
	var saved []client.Reading
	tc.Await("readings to be saved", func() bool {
		saved = savedBy(t, tc, upToDate, readingsAtEveryStation(t, tc, 1000))
		return len(saved) > 0
	})

	// Only its peers can tell the old process that it was replaced.
	signalAll(tc, view.Coordinator, syscall.SIGSTOP)
	tc.Kill(upToDate)
	replacement.Kill(replaced)
	tc.Signal(replaced, syscall.SIGCONT)
	tc.Signal(lagging, syscall.SIGCONT)
	resent := make(chan int, 1)
	go func() { resent <- len(savedBy(t, tc, lagging, saved)) }()
	tc.Await("the old process to stop", func() bool { return !tc.Running(replaced) || len(resent) > 0 })
	if tc.Running(replaced) || !strings.Contains(tc.ExitReason(replaced), "superseded") {
		t.Error("the old process did not stop and say why")
	}

	signalAll(tc, view.Coordinator, syscall.SIGCONT)
	check(t, tc.Restart(upToDate))
	check(t, replacement.Restart(replaced))
	if again := <-resent; again != len(saved) {
		t.Fatalf("of %d saved readings, %d are still saved when they are sent again", len(saved), again)
	}
	box := tc.Target.City.BBox
	question := api.Question{Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 1, EndMS: (saved[0].Second() + 1).Millis()}
	var a api.Answer
	tc.Await("a complete answer", func() bool {
		a, _ = tc.Gateways.Ask(t.Context(), question)
		return a.Status == api.OK || a.Status == api.Empty
	})
	if int(a.Count) != len(saved) {
		t.Errorf("%d readings were saved, and the answer is %+v", len(saved), a)
	}
}

func signalAll(b *harness.Cluster, role view.Role, signal syscall.Signal) {
	for _, n := range b.Nodes() {
		if n.Role == role {
			b.Signal(n.Name, signal)
		}
	}
}

// readingsAtEveryStation are all of one second, which is a little ahead so that they outlast a switch.
func readingsAtEveryStation(t *testing.T, b *harness.Cluster, n int) (readings []client.Reading) {
	at := time.Now().Add(time.Second)
	stations := b.Target.City.Stations
	for i := range n {
		near := stations[i%len(stations)]
		r, err := client.NewReading(fmt.Sprint("bus-", i), at, near.Lon, near.Lat, 10)
		check(t, err)
		readings = append(readings, r)
	}
	return readings
}

// savedBy sends readings to one station until each has a status, and returns those that are saved.
func savedBy(t *testing.T, b *harness.Cluster, station string, readings []client.Reading) (saved []client.Reading) {
	sender, err := client.NewSender([]string{b.Node(station).HTTP}, client.SendOptions{Token: b.ClientOptions().Token})
	if err != nil {
		return nil
	}
	defer sender.Close()
	statuses, _ := sender.Send(t.Context(), readings)
	for i, v := range statuses {
		if v == client.Saved {
			saved = append(saved, readings[i])
		}
	}
	return saved
}
