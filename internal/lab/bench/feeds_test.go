package bench

import (
	"maps"
	"math"
	"slices"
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
func firstSecondOfFeeds(t *testing.T) (Profile, *world, []load.StationSecond) {
	p, _ := Named("feeds")
	p.Stations, p.Rate, p.Seconds = 64, 100_000, 3700
	file := traffic.NewCity(p.Stations, 1)
	file.LateS = p.LateS
	c, err := city.New(file)
	if err != nil {
		t.Fatal(err)
	}
	m := p.model(c)
	source, batches := p.source(m, start), make([]load.StationSecond, p.parts()*p.Stations)
	for i := range batches {
		batches[i].Reset(i/p.parts(), start)
		batches[i].Part = i % p.parts()
		source(&batches[i])
	}
	return p, m, batches
}

func TestFeedsAreAsLateAsTheManualSays(t *testing.T) {
	p, m, batches := firstSecondOfFeeds(t)
	got := map[string]int{}
	bandOf := func(ms uint32) int { band, _ := slices.BinarySearch(bandsOf(m.City), int64(ms)-1000); return band }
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
			if bandOf(r.ReceivedMS) != bandOf(b.ReceivedMS[r.Index]) {
				got["repeated in another band"]++
			}
		}
	}
	for name, want := range map[string]float64{"sent": 1, "over 0.5 s": 2. / 3, "over 5 s": 0.5, "over a minute": 0.04, "repeated in another band": 0.05} {
		if share := float64(got[name]) / float64(p.Rate); math.Abs(share-want) > 0.005 {
			t.Errorf("%v of the readings are %s, want %v", share, name, want)
		}
	}
}

func TestARecordGivesBackFromWhenEachReadingCounts(t *testing.T) {
	p, m, batches := firstSecondOfFeeds(t)
	r := &Record{Profile: p, Start: start, Part: Part{0, 1}, Sent: newSent(p.Seconds)}
	want, got := map[client.Reading]int64{}, map[client.Reading]int64{}
	for station := range batches {
		b := &batches[station]
		for i, sent := range b.Readings {
			age := plannedAge(m.City, b, i)
			if i%9 == 0 {
				age = int64(i % 3601)
			}
			b.Statuses, b.Ages = append(b.Statuses, acks.Set(0).With(client.Saved)), append(b.Ages, uint16(age))
			want[sent] = 0
			if age > 0 {
				want[sent] = (start + 1).Millis() + 500 + 1000*age
			}
		}
		r.Sent.note(new(sync.Mutex), m.City, b, start)
	}
	r.truth(m).Second(int64(start), func(batch []client.Reading, from audit.CountedFrom) {
		for _, sent := range batch {
			got[sent] = from.LatestMS
		}
	})
	if !maps.Equal(got, want) {
		t.Errorf("the cut-offs of %d readings differ from those of the %d that were acknowledged", len(got), len(want))
	}
}
