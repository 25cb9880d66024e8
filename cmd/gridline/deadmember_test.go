package main

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// offerBriefly does not go on resending a reading whose second is in doubt.
func (d *diskLossTest) offerBriefly(r client.Reading) client.ReadingStatus {
	ctx, cancel := context.WithTimeout(d.t.Context(), 1500*time.Millisecond)
	defer cancel()
	statuses, _ := d.vehicles.Send(ctx, []client.Reading{r})
	return statuses[0]
}

func TestAGroupGoesOnWithoutADeadStationAndIsCompleteWhenItReturns(t *testing.T) {
	long.Waits(t, "a station is dead until its group gives it up")
	t.Parallel()
	for name, restart := range map[string]func(d *diskLossTest, dead string){
		"everything else restarts": func(d *diskLossTest, dead string) {
			others := slices.DeleteFunc(d.Nodes(), func(n cluster.Node) bool { return n.Name == dead })
			for _, n := range others {
				d.Kill(n.Name)
			}
			for _, n := range others {
				check(d.t, d.Restart(n.Name))
			}
		},
		"a peer restarts with an empty disk": func(d *diskLossTest, _ string) {
			d.Kill(d.members[1])
			check(d.t, os.RemoveAll(d.Node(d.members[1]).DataDir))
			check(d.t, d.Restart(d.members[1]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDiskLossTest(t)
			dead := d.members[2]
			d.save()
			d.Kill(dead)
			before := d.save()
			restart(d, dead)
			restarted := time.Now()
			inDoubt, _ := client.NewReading("tram", restarted.Add(time.Second), d.home.Lon, d.home.Lat, 10)

			var fresh client.Reading
			var offeredInDoubt []client.Reading
			d.Await("a new reading to be saved", func() bool {
				fresh, _ = client.NewReading("bus", time.Now(), d.home.Lon, d.home.Lat, 10)
				if fresh.Second() == inDoubt.Second() {
					offeredInDoubt = append(offeredInDoubt, fresh)
				}
				return d.offerBriefly(fresh) == client.Saved
			})
			if a := d.askAbout(fresh, harness.Timeout); a.Status != api.OK {
				t.Errorf("a new second is %s", a.Status)
			}
			t.Logf("a new reading is saved and counted %.1f s after the restart", time.Since(restarted).Seconds())
			if a := d.askAbout(inDoubt, time.Second); a.Status != api.Incomplete {
				t.Errorf("a second in doubt is %s", a.Status)
			}
			if ack := d.offerBriefly(before); ack != client.Saved && ack != client.Unknown {
				t.Errorf("a resend of a saved reading is %v", ack)
			}
			d.AwaitStatus("the dead station to be named", func(s api.Status) bool { return strings.Contains(s.Groups[0].Repair, dead) })

			check(t, d.Restart(dead))
			if a := d.askAbout(before, harness.Timeout); a.Status != api.OK {
				t.Errorf("the second before the restart is %s", a.Status)
			}
			// A writer that has lost its backup still logs readings, and the close takes its log as it stands.
			saved := slices.DeleteFunc(offeredInDoubt, func(r client.Reading) bool { return d.offer(r) != client.Saved })
			want := api.Empty
			if len(saved) > 0 {
				want = api.OK
			}
			if a := d.askAbout(inDoubt, harness.Timeout); a.Status != want || int(a.Count) != len(saved) || a.Observed != 0 {
				t.Errorf("%d readings of the second that was in doubt are saved, and its answer is %+v", len(saved), a)
			}
			if ack := d.offer(inDoubt); ack != client.Late {
				t.Errorf("a new reading of that second is %v", ack)
			}
		})
	}
}

func TestAStationThatKeepsDyingLosesItsSeats(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.SmallCity(), func(n cluster.Node) []string {
		if n.Role == view.Coordinator {
			return []string{"--replace-after", "4s"}
		}
		return nil
	})
	const flapping = city.StationID(1)
	c.AwaitStatus("other stations to take its seats", func(s api.Status) bool {
		c.Kill(flapping.Name())
		check(t, c.Restart(flapping.Name()))
		time.Sleep(1500 * time.Millisecond)
		return len(s.Groups) > 0 && !slices.ContainsFunc(s.Groups, func(g api.GroupStatus) bool {
			return slices.Contains(g.Members, int32(flapping)) || len(g.Voting) < city.GroupSize
		})
	})
}
