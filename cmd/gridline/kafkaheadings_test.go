package main

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/city"
)

func TestAKafkaSourceThatStartsAgainKnowsTheHeadingOfAVehicleThatStands(t *testing.T) {
	t.Parallel()
	b := startBroker(t)
	b.createTopic("queue", 1)
	f, messages := b.newCluster(t, "queue", 20_000), int64(0)
	report := func(times int, vehicle string, ago time.Duration, rest string) {
		for at := time.Now().Add(-ago); times > 0; times-- {
			f.publish(fmt.Appendf(nil, `{"vehicle":%q,"time_ms":%d,"lon":%f,"lat":%f,%s}`, vehicle, at.UnixMilli(), f.box[0]+0.001, f.box[1]+0.001, rest), noTimestamp)
			messages++
		}
		check(t, f.Flush(t.Context()))
	}
	report(1, "queued", 200*time.Second, `"speed_mps":3,"heading_deg":90`)
	report(1000, "other", 190*time.Second, `"speed_mps":9`)
	report(1, "queued", 100*time.Second, `"speed_mps":0`)
	source := f.source("")
	f.awaitCommitted(t, messages)
	crash(source)
	report(1, "queued", 0, `"speed_mps":0`)
	f.source("")
	f.awaitCommitted(t, messages)
	if east := f.count(t, api.Measures{HeadingDeg: []int{45, 135}}); east != 1 {
		t.Errorf("the east has %d readings, and all directions %d", east, f.count(t, api.Measures{}))
	}
}

func TestMovingVehiclesKeepTheirHeadingsThroughAnOutageOfTheStations(t *testing.T) {
	t.Parallel()
	const vehicles, seconds = 21, 16
	file := harness.SmallCity()
	file.LateS = 300
	b := startBroker(t)
	b.createTopic("moving", 4)
	f, messages := b.feedOf(t, harness.Start(t, file, nil), "moving"), int64(0)
	var began time.Time
	driveEast := func(seconds int) {
		for range seconds {
			at := time.Now()
			lon := f.box[0] + 0.001 + 25*at.Sub(began).Seconds()/(111_320*math.Cos(f.box[1]*math.Pi/180))
			for vehicle := range vehicles {
				f.publish(fmt.Appendf(nil, `{"vehicle":"%d","time_ms":%d,"lon":%f,"lat":%f,"speed_mps":25}`, vehicle, at.UnixMilli(), lon, f.box[1]+0.001), at)
				messages++
			}
			check(t, f.Flush(t.Context()))
			time.Sleep(time.Second)
		}
	}
	f.source("")
	f.awaitMembers(f.group, 1)
	began = time.Now()
	driveEast(2)
	f.awaitCommitted(t, messages)
	for id := range city.StationID(4) {
		f.cluster.Terminate(id.Name())
	}
	driveEast(seconds - 2) // The live reader leaves the first of these to the backlog.
	for id := range city.StationID(4) {
		check(t, f.cluster.Restart(id.Name()))
	}
	f.awaitCommitted(t, messages)
	endMS := time.Now().Truncate(time.Second).UnixMilli()
	harness.Await(t, "all readings count", func() bool { return f.countUpTo(t, endMS, api.Measures{}) == messages })
	if east, want := f.countUpTo(t, endMS, api.Measures{HeadingDeg: []int{45, 135}}), vehicles*(seconds-1); int(east) != want {
		t.Errorf("the east has %d readings, and not all %d but each vehicle's first", east, want)
	}
}

// noTimestamp is what several producer libraries give their records.
var noTimestamp = time.UnixMilli(-1)

func TestAKafkaBacklogIsSavedWhateverItsTimestampsAre(t *testing.T) {
	t.Parallel()
	b := startBroker(t)
	stamps := []func(time.Time) time.Time{
		func(time.Time) time.Time { return noTimestamp },
		func(at time.Time) time.Time { return time.UnixMilli(at.Unix()) },
		func(at time.Time) time.Time { return at.Add(-time.Hour) },
		func(at time.Time) time.Time { return at.Add(30 * time.Minute) },
	}
	b.createTopic("stamps", int32(len(stamps))) // They take turns, so each partition has one kind.
	f, messages := b.newCluster(t, "stamps", 60_000), int64(0)
	report := func(vehicles int, ago time.Duration) {
		at := time.Now().Add(-ago)
		for vehicle := range vehicles {
			message := fmt.Appendf(nil, `{"vehicle":"%d","time_ms":%d,"lon":%f,"lat":%f,"speed_mps":9}`, vehicle, at.UnixMilli(), f.box[0]+0.001, f.box[1]+0.001)
			f.publish(message, stamps[vehicle%len(stamps)](at))
			messages++
		}
		check(t, f.Flush(t.Context()))
	}
	report(400_000, 10*time.Minute)
	report(400, 0)
	report(80_000, 9*time.Minute)
	source := f.source("")
	f.awaitCommitted(t, 1)
	crash(source) // It has jumped, and has probably not read all that it jumped over.
	f.source("")
	f.awaitCommitted(t, messages)
	if saved := f.count(t, api.Measures{}); saved != 400 {
		t.Errorf("%d of the 400 readings within their grace are saved", saved)
	}
}
