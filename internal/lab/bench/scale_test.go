package bench

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestAThousandthOfARegionsRecordStaysUnder60KB(t *testing.T) {
	p, _ := Named("region")
	c, _ := city.New(traffic.NewCity(p.Stations, 1))
	m := traffic.New(c, p.Rate, 1)
	var average []int // stations with a little more than the mean rate
	for i := 0; len(average) < p.Stations/1000; i++ {
		if over := m.Rate(i) - p.Rate/p.Stations; over >= 0 && over < 100 {
			average = append(average, i)
		}
	}
	source := load.Synthetic(m, func() traffic.Surge { return traffic.Surge{} })
	random := rand.New(rand.NewPCG(1, 1))
	for name, unsaved := range map[string]func(second int, sentMS uint32) bool{
		"1% at random":     func(int, uint32) bool { return random.IntN(100) == 0 },
		"30% in stretches": func(second int, sentMS uint32) bool { return (int(sentMS)+second*70)%1000 < 300 },
	} {
		r := &Record{Profile: p, Start: start, Answers: newAnswers(p.Seconds), Sent: newSent(p.Seconds)}
		r.Sent.Acks = latency.Histogram{}
		for second := range p.Seconds {
			for _, station := range average {
				batch := &load.StationSecond{Station: station, Second: start + reading.Second(second)}
				source(batch)
				batch.Statuses = make([]acks.Set, len(batch.Readings))
				for i := range batch.Statuses {
					if !unsaved(second, batch.ReceivedMS[i]) {
						batch.Statuses[i] = batch.Statuses[i].With(client.Saved)
					}
				}
				r.Sent.note(new(sync.Mutex), c, batch, start)
			}
			for range p.Queries / 1000 { // waits are all over the place
				wait := time.Duration(500+random.IntN(1000)) * time.Millisecond
				for _, h := range []latency.Histogram{r.Answers.Latency, r.Answers.Far, r.Answers.BySecond[second], r.Sent.Acks} {
					h.Add(wait, 1)
				}
			}
		}
		encoded, err := r.encode()
		t.Log(name, len(encoded), "bytes")
		if err != nil || len(encoded) > 60_000 {
			t.Errorf("%s: %d bytes, %v", name, len(encoded), err)
		}
	}
}

// unchecked returns a whole run's record with as many samples as the profile draws. They are all wrong, which costs no more.
func unchecked(b *testing.B, profile string) (*Record, *world, []audit.Claim) {
	p, _ := Named(profile)
	c, _ := city.New(traffic.NewCity(p.Stations, 1))
	r := &Record{Profile: p, Start: start}
	m := &world{Model: traffic.New(c, p.Rate, 1)}
	random := rand.New(rand.NewPCG(1, 1))
	for range p.Checks {
		end := start + 1 + reading.Second(random.IntN(p.Seconds))
		r.Answers.Samples = append(r.Answers.Samples, Sample{random.IntN(p.Queries), api.Answer{Status: api.OK, EndMS: end.Millis(), Values: make([]api.Value, 3)}})
	}
	claims, err := r.claims(m)
	if err != nil {
		b.Fatal(err)
	}
	return r, m, claims
}

func BenchmarkCheckARun(b *testing.B) {
	for _, profile := range []string{"city", "region"} {
		b.Run(profile, func(b *testing.B) {
			r, m, claims := unchecked(b, profile)
			for b.Loop() {
				audit.Verify(b.Context(), claims, r.truth(m))
			}
		})
	}
}

// BenchmarkCheckWithoutAnIndex says what a city's run would cost if each answer tested every reading of its window.
func BenchmarkCheckWithoutAnIndex(b *testing.B) {
	const one = 1000 // in so many readings is really tested
	_, m, claims := unchecked(b, "city")
	readings := m.Readings(nil, start, 0)
	cost := time.Duration(0)
	for b.Loop() {
		cost = 0
		for _, c := range claims {
			began := time.Now()
			for i := 0; i < len(readings); i += one {
				c.Query.Area.Touches(readings[i].Position, readings[i].Position)
			}
			cost += time.Since(began) * one * time.Duration(min(int64(c.Query.Asked.WindowS), c.Answer.EndMS/1000-int64(start)))
		}
	}
	b.ReportMetric(cost.Seconds(), "core-s/run")
}
