package bench

import (
	"maps"
	"math"
	"sync"
	"testing"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
)

// firstSecondOfFeeds returns what each station is sent of the first second of an hour's run.
func firstSecondOfFeeds(t *testing.T) (Profile, *traffic.Model, []load.StationSecond) {
	p, _ := Named("feeds")
	p.Stations, p.Rate, p.Seconds = 64, 100_000, 3700
	c, err := city.New(traffic.NewCity(p.Stations, 1))
	if err == nil {
		c.Schedule, err = c.Schedule.With(p.LaterGracesMS, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	m := p.model(c)
	source, batches := p.source(m, start), make([]load.StationSecond, p.Stations)
	for i := range batches {
		batches[i].Reset(i, start)
		source(&batches[i])
	}
	return p, m, batches
}

func TestFeedsAreAsLateAsTheManualSays(t *testing.T) {
	p, m, batches := firstSecondOfFeeds(t)
	graces, got := gracesOf(m.City), map[string]int{}
	for station := range batches {
		b := &batches[station]
		for i, r := range b.Readings {
			delay := start.Millis() + int64(b.ReceivedMS[i]) - r.Time
			for name, is := range map[string]bool{"sent": true, "over 0.5 s": delay > 500, "over 5 s": delay > 5000, "over a minute": delay > 60_000} {
				if is {
					got[name]++
				}
			}
		}
		for _, r := range b.Repeats[0] {
			if graces.OpenAfter(int64(r.ReceivedMS)-1000) != graces.OpenAfter(int64(b.ReceivedMS[r.Index])-1000) {
				got["repeated in another grace"]++
			}
		}
	}
	for name, want := range map[string]float64{"sent": 1, "over 0.5 s": 2. / 3, "over 5 s": 0.5, "over a minute": 0.04, "repeated in another grace": 0.05} {
		if share := float64(got[name]) / float64(p.Rate); math.Abs(share-want) > 0.005 {
			t.Errorf("%v of the readings are %s, want %v", share, name, want)
		}
	}
}

func TestARecordGivesBackEachReadingsDueTime(t *testing.T) {
	p, m, batches := firstSecondOfFeeds(t)
	r := &Record{Profile: p, Start: start, Part: Part{0, 1}, Sent: newSent(p.Seconds)}
	graces, want, got := gracesOf(m.City), map[client.Reading]int64{}, map[client.Reading]int64{}
	for station := range batches {
		b := &batches[station]
		for i, sent := range b.Readings {
			grace := graces.OpenAfter(int64(b.ReceivedMS[i]) - 1000)
			if i%9 == 0 {
				grace = i % len(graces)
			}
			b.Statuses, b.Graces = append(b.Statuses, acks.Set(0).With(client.Saved)), append(b.Graces, uint8(grace))
			if want[sent] = 0; grace > 0 {
				want[sent] = (start + 1).Millis() + graces[grace].MS
			}
		}
		r.Sent.note(new(sync.Mutex), m.City, b, start)
	}
	r.truth(m).Second(int64(start), func(batch []client.Reading, due audit.Due) {
		for _, sent := range batch {
			got[sent] = due.LatestMS
		}
	})
	if !maps.Equal(got, want) {
		t.Errorf("the due times of %d readings differ from those of the %d that were acknowledged", len(got), len(want))
	}
}
