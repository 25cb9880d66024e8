package demo

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/driving"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/wallclock"
	"github.com/gridline/gridline/internal/streets"
)

const (
	// HistoryDays is how many whole days before today get made-up history: last week, and the week before to compare it with.
	HistoryDays = 14
	// CalmedStreet was faster until a week ago, so that there is a change to find.
	CalmedStreet = "Unioninkatu"

	uncalmed     = 1.2 // how much faster
	sampledTrips = 8   // along each stretch in each bin
	speedStep    = 25  // in 0.01 m/s; coarser speeds make smaller bins
)

// A histogram is the seconds spent at each multiple of speedStep.
type histogram [100]float64

// MakeUpHistory imports bins for the town's queries, the newest day first, and then fills the archive, calling a function after each. It then
// waits to add the bin in which the demo began, since the cluster records only those that begin later.
func (t Town) MakeUpHistory(ctx context.Context, apiClient *client.Client, hasBins, hasArchive func()) error {
	bin, now := time.Duration(t.City.HistoryBinS)*time.Second, time.Now().In(t.City.Zone())
	current := now.Truncate(bin)
	p := past{Town: t, random: rand.New(rand.NewPCG(seed, 0)), calmed: wallclock.StartOfDay(now, -7), roadworks: wallclock.StartOfDay(now, -1)}
	for day, to := 0, current; day <= HistoryDays+1; day++ { // one more, for a browser whose days begin earlier
		from := wallclock.StartOfDay(now, -day)
		if err := p.send(ctx, apiClient, from, to); err != nil {
			return err
		}
		to = from
	}
	first := wallclock.StartOfDay(now, -HistoryDays-1)
	if err := p.streets(ctx, apiClient, first, current); err != nil {
		return err
	}
	hasBins()
	if err := p.archive(ctx, apiClient, first, current); err != nil {
		return err
	}
	hasArchive()
	const margin = 10 * time.Second // the cluster's time trails the clock
	if !load.SleepUntil(ctx, current.Add(bin+margin)) {
		return nil
	}
	if err := p.send(ctx, apiClient, current, current.Add(bin)); err != nil {
		return err
	}
	return p.streets(ctx, apiClient, current, current.Add(bin))
}

// past makes up the demo town's traffic for the time before the demo started.
type past struct {
	Town
	random            *rand.Rand
	calmed, roadworks time.Time // since when
}

// factor is how much faster a stretch was at some time than it is now.
func (p past) factor(name string, at time.Time) float64 {
	if at.Before(p.calmed) && strings.HasPrefix(name, CalmedStreet) {
		return uncalmed
	}
	return 1
}

// bins makes up the bins between two times, by query.
func (p past) bins(from, to time.Time) map[string][]api.ImportedBin {
	bins := map[string][]api.ImportedBin{}
	add := func(id string, start time.Time, h *histogram) { bins[id] = append(bins[id], h.bin(start)) }
	roads := driving.NewRoads(p.stretches)
	routeRoads := make([]*driving.Roads, len(p.routes))
	for r, route := range p.routes {
		routeRoads[r] = driving.NewRoads(route.Stretches)
	}
	for start := from; start.Before(to); start = start.Add(time.Duration(p.City.HistoryBinS) * time.Second) {
		districts := map[string]*histogram{"whole-town": {}, "downtown": {}, "stadium": {}, "all-buses": {}}
		for i, h := range p.sample(roads, p.stretches, reading.Car, Cars, start) {
			s := p.stretches[i]
			districts["whole-town"].add(&h)
			for id, middle := range map[string]streets.Point{"downtown": downtown, "stadium": stadium} {
				if streets.Distance(middle, s.Line[len(s.Line)/2]) < districtRadius {
					districts[id].add(&h)
				}
			}
		}
		for r, route := range p.routes {
			for i, h := range p.sample(routeRoads[r], route.Stretches, reading.Bus, busesPerRoute, start) {
				add(route.Stretches[i].ID, start, &h)
				districts["all-buses"].add(&h)
			}
		}
		for id, h := range districts {
			add(id, start, h)
		}
	}
	return bins
}

func (p past) send(ctx context.Context, apiClient *client.Client, from, to time.Time) error {
	bins := p.bins(from, to)
	var request api.Import
	for id := range bins {
		request.Queries = append(request.Queries, api.ImportedQuery{Query: id, Bins: bins[id]})
	}
	if len(bins) == 0 {
		return nil // the day has only just begun
	}
	if err := apiClient.ImportHistory(ctx, request); err != nil {
		return fmt.Errorf("the made-up history of %s: %w", from.Format(time.DateOnly), err)
	}
	return nil
}

// sample makes up one bin of each stretch. Together they have as many readings as a fleet of the given size sends.
func (p past) sample(roads *driving.Roads, stretches []streets.Stretch, class reading.Class, fleet int, start time.Time) []histogram {
	histograms := make([]histogram, len(stretches))
	total := 0.0
	for i, s := range stretches {
		factor := p.factor(s.Name, start)
		roads.Sample(s.ID, class, start, sampledTrips, p.random, func(mps, seconds float64) {
			histograms[i][min(int(mps*factor*100/speedStep+0.5), len(histogram{})-1)] += seconds
			total += seconds
		})
	}
	for i := range histograms {
		for step := range histograms[i] {
			histograms[i][step] *= float64(fleet*p.City.HistoryBinS) / total
		}
	}
	return histograms
}

func (h *histogram) add(other *histogram) {
	for step, seconds := range other {
		h[step] += seconds
	}
}

func (h *histogram) bin(start time.Time) api.ImportedBin {
	b := api.ImportedBin{StartMS: start.UnixMilli()}
	for step, seconds := range h {
		if count := uint32(math.Round(seconds)); count > 0 {
			b.SpeedsCMPS, b.Counts = append(b.SpeedsCMPS, uint16(step*speedStep)), append(b.Counts, count)
		}
	}
	return b
}
