package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/reading"
)

// A centre is three stations and three shards, from west to east. The age in a status says which station has saved the reading.
type centre []*scriptedStation

func startCentre(t *testing.T) (c centre) {
	for i := range reading.Second(3) {
		c = append(c, startLateStation(t, always(reading.SavedAfter(i))))
	}
	c.seat(0, 1, 2)
	return c
}

// seat gives each shard a writer. The next station is its backup.
func (c centre) seat(writers ...int) {
	w := api.Writers{Cluster: "ours", BBox: [4]float64{0, 0, 0.03, 0.01}}
	for shard, writer := range writers {
		w.Stations = append(w.Stations, api.CityStation{ID: shard, Lon: 0.005 + 0.01*float64(shard), WriterURL: c[writer].url, BackupURL: c[(writer+1)%len(c)].url})
	}
	for _, s := range c {
		s.mu.Lock()
		s.writers = w
		s.mu.Unlock()
	}
}

// savers sends so many readings of each shard, mixed, and returns the station that saved each shard's, or -1 if there were several.
func savers(t *testing.T, sender *client.Sender, each int) []int {
	readings := liveReadings(3 * each)
	for i := range readings {
		readings[i].Position.X = int32(50_000 + 100_000*(i%3))
	}
	statuses, err := sender.Send(t.Context(), readings)
	if err != nil {
		t.Fatal(err)
	}
	stations := []int{int(statuses[0].Age()), int(statuses[1].Age()), int(statuses[2].Age())}
	for i, status := range statuses {
		if status.Plain() != client.Saved || int(status.Age()) != stations[i%3] {
			stations[i%3] = -1
		}
	}
	return stations
}

func awaitSavers(t *testing.T, sender *client.Sender, want ...int) {
	t.Helper()
	harness.Await(t, "the readings at their writers", func() bool { return slices.Equal(savers(t, sender, 4000), want) })
}

func TestABusySenderSendsEachReadingToItsWriterAndFollowsAMove(t *testing.T) {
	t.Parallel()
	c := startCentre(t)
	sender := connectedSender(t, client.SendOptions{ReportGrace: true}, c[0])
	awaitSavers(t, sender, 0, 1, 2)
	c.seat(2, 1, 1)
	awaitSavers(t, sender, 2, 1, 1)
}

func TestAWriterThatCannotBeReachedOrIsOfAnotherClusterIsSentNothing(t *testing.T) {
	t.Parallel()
	c := startCentre(t)
	c[1].server.Close()
	c[2].mu.Lock()
	c[2].writers.Cluster = "theirs"
	c[2].mu.Unlock()
	sender := connectedSender(t, client.SendOptions{ReportGrace: true}, c[0])
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(10 * time.Millisecond) {
		if got := savers(t, sender, 4000); !slices.Equal(got, []int{0, 0, 0}) {
			t.Fatalf("the shards' readings went to %v", got)
		}
	}
}

func TestADeadWritersReadingsGoToItsBackup(t *testing.T) {
	t.Parallel()
	c := startCentre(t)
	c[1].server.Close()
	awaitSavers(t, connectedSender(t, client.SendOptions{ReportGrace: true}, c[0]), 0, 2, 2)
}

func TestASenderKeepsToItsOwnStationIfItIsQuietOrToldTo(t *testing.T) {
	t.Parallel()
	c := startCentre(t)
	quiet, told := connectedSender(t, client.SendOptions{ReportGrace: true}, c[0]), connectedSender(t, client.SendOptions{ReportGrace: true, NoRouting: true}, c[0])
	for range 20 {
		if got := slices.Concat(savers(t, quiet, 10), savers(t, told, 4000)); slices.Max(got) != 0 || slices.Min(got) != 0 {
			t.Fatalf("the shards' readings went to %v", got)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAFirstSubmissionThatIsLargeIsRoutedWhileItWaits(t *testing.T) {
	t.Parallel()
	c := startCentre(t)
	entry := startLateStation(t, nil) // It acknowledges nothing, so it gets only one window.
	append(c, entry).seat(0, 1, 2)
	entry.mu.Lock()
	entry.writers.Stations[1].BackupURL = "" // A backup that is reached before its writer rightly gets readings.
	entry.mu.Unlock()
	readings := readingsAged(10*client.MaxBatch, time.Minute)
	for i := range readings {
		readings[i].Position.X = 150_000
	}
	connectedSender(t, client.SendOptions{}, entry).Submit(readings, func([]client.ReadingStatus) {})
	harness.Await(t, "most of it at the writer", func() bool { return c[1].count() >= 7*client.MaxBatch })
}

// A new writer leaves old readings unknown until it has read their seconds, and no other station can do better.
func TestOldReadingsAreResentToAWriterThatSavesOthers(t *testing.T) {
	t.Parallel()
	const old = 10 * time.Minute
	refusals := 0
	c := startCentre(t)
	c[1].mu.Lock()
	c[1].status = func(r client.Reading) client.ReadingStatus {
		if r.Vehicle == uint64(old) && refusals < 3 {
			refusals++
			return client.Unknown
		}
		return reading.SavedAfter(1)
	}
	c[1].mu.Unlock()
	sender := connectedSender(t, client.SendOptions{ReportGrace: true, Silence: time.Hour}, c[0])
	awaitSavers(t, sender, 0, 1, 2)
	readings := readingsAged(2, old)
	readings[0].Position.X, readings[1].Position.X, readings[1].Vehicle = 150_000, 150_000, 1
	settled := make(chan []client.ReadingStatus, 1)
	sender.Submit(readings, func(statuses []client.ReadingStatus) { settled <- statuses })
	for len(settled) == 0 {
		if got := savers(t, sender, 1); got[1] != 1 {
			t.Fatalf("the writer's live readings went to station %d", got[1])
		}
		time.Sleep(10 * time.Millisecond)
	}
	if status := (<-settled)[0]; status != reading.SavedAfter(1) {
		t.Errorf("the old reading got the status of station %d", status.Age())
	}
}
