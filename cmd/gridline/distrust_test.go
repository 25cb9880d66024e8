package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestAStolenStationIsBannedAndItsSecondsAreMaskedUntilThatIsUndone(t *testing.T) {
	long.Waits(t, "a station loses its seats, and gets them back")
	t.Parallel()
	file := harness.SmallCity()
	tc := harness.Start(t, file, nil)
	apiClient, err := client.New(tc.ClientOptions())
	check(t, err)
	defer apiClient.Close()
	seated := func(s api.Status) bool {
		return slices.ContainsFunc(s.Groups, func(g api.GroupStatus) bool { return slices.Contains(g.Members, 1) })
	}
	wellLed := func(s api.Status) bool {
		return !slices.ContainsFunc(s.Groups, func(g api.GroupStatus) bool { return g.Leader == "" || g.Repair != "" })
	}
	end := time.Now().Add(time.Second).Truncate(time.Second)
	wantAnswer := func(status string) {
		t.Helper()
		tc.Await("an answer that is "+status, func() bool {
			box := file.BBox
			a, err := apiClient.Ask(t.Context(), api.Question{
				Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 1, EndMS: end.UnixMilli(), PatienceS: new(2.0),
			})
			return err == nil && a.Status == status && (status != api.Incomplete || slices.Equal(a.Missing, []int{1}))
		})
	}

	before, err := apiClient.Status(t.Context())
	check(t, err)
	advice := "gridline mask"
	for _, g := range before.Groups {
		if slices.Contains(g.Members, 1) {
			advice += fmt.Sprint(" ", g.Group)
		}
	}
	ban := func() {
		t.Helper()
		if said := string(tc.Command("ban station-1").MustSucceed(t)); !strings.Contains(said, advice+" --from") {
			t.Errorf("it does not advise %q: %s", advice, said)
		}
	}
	ban()
	tc.AwaitStatus("its seats to go to others", func(s api.Status) bool { return !seated(s) && wellLed(s) })
	tc.Await("the station to stop", func() bool { return !tc.Running("station-1") })
	ban() // of a former member
	wantAnswer(api.Empty)

	mask := fmt.Sprintf("mask 1 --from %s", end.Add(-time.Minute).UTC().Format(time.RFC3339))
	tc.Command(mask).MustSucceed(t)
	wantAnswer(api.Incomplete)
	tc.Command(mask + " --undo").MustSucceed(t)
	wantAnswer(api.Empty)

	tc.Command("ban --undo station-1").MustSucceed(t)
	check(t, tc.Restart("station-1"))
	tc.AwaitStatus("its seats to return", func(s api.Status) bool { return seated(s) && wellLed(s) })
}
