package bench

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// In nation every vehicle reports to a supplier. There is one for each shard, though its readings come from everywhere.
const (
	ShardsPerStation = 4 // in its data centre
	batchingIn       = 5 // one supplier in this many sends a minute's readings at once
	duplicateIn      = 100
	signWidthM       = 20
)

// NationCity returns the city file of nation's data centre.
func NationCity(stations int) city.File {
	return city.File{BBox: nation.BBox(), Shards: ShardsPerStation * stations}
}

func (p Profile) isNation() bool { return p.Segments > 0 }

func (p Profile) validateNation() error {
	switch {
	case p.Name != "nation" && (p.Segments != 0 || p.Upkeep):
		return errors.New("--segments and --upkeep need --profile nation")
	case p.Name != "nation":
		return nil
	case p.Segments < 1 || p.Segments > nation.MostSegments:
		return errors.New("--segments: the map holds from 1 to 4,000,000")
	case p.Surge || p.Streets > 0 || p.PeakRate > 0 || p.Way != "" || p.Vehicles > 0:
		return errors.New("nation takes none of --surge, --streets, --peak-rate, --way and --vehicles")
	case p.Seconds < 3*p.tableRefresh():
		return errors.New("--seconds: a table of each network query needs three times their --refresh, which is 60 s by default")
	case p.Upkeep && p.Stations < machineCount:
		return errors.New("--upkeep needs at least 6 --stations, one for each machine")
	}
	return nil
}

// drawStreet returns the index of a street. For even numbers its chance follows its traffic, and for odd ones all are alike.
func (p Profile) drawStreet(land *nation.Nation, number int) int {
	random := rand.New(rand.NewPCG(p.Seed, uint64(number)))
	if number%2 == 0 {
		return land.StreetOf(random.Uint64(), 0)
	}
	return random.IntN(len(land.Streets))
}

// signQuery returns a query like country's prompt ones, along one street of the nation.
func (p Profile) signQuery(m *world, number int) traffic.Query {
	q := m.RoadQuery("sign", number, p.Mix)
	q.Refresh, q.WidthM, q.Line = 1, signWidthM, nil
	for _, vertex := range m.land.Streets[p.drawStreet(m.land, number)].Geometry.Coordinates {
		at, _ := grid.PointAt(vertex[0], vertex[1])
		q.Line = append(q.Line, at)
	}
	return q
}

// nationSource gives each supplier's readings, without those that would come after the run. The largest has twice the mean.
func (p Profile) nationSource(m *world, start reading.Second) load.Source {
	delays, count := supplierDelayMS(), len(m.City.Stations)
	firstVehicle := func(supplier int) uint64 { return uint64(p.Rate * supplier * supplier / (count * count)) }
	return func(s *load.StationSecond) {
		supplier, sinceStart := s.Station, (s.Second - start).Millis()
		random := rand.NewPCG(p.Seed^uint64(supplier)<<32, uint64(s.Second))
		first, end := firstVehicle(supplier), firstVehicle(supplier+1)
		if s.Part == 0 {
			s.Readings, s.ReceivedMS = slices.Grow(s.Readings, int(end-first)), slices.Grow(s.ReceivedMS, int(end-first))
		}
		// Each batching supplier has its own second of the minute, and the largest sends on the minute.
		nextBatch := 1000 * (60 - (int64(s.Second)+int64(count-1-supplier))%60)
		for vehicle := first; vehicle < end; vehicle++ {
			draw, received := random.Uint64(), nextBatch+1000
			if (count-1-supplier)%batchingIn != 0 { // The longest delay of feeds is 45 minutes, and here an hour.
				received = nation.MillisecondOf(vehicle) + int64(delays[draw%uint64(len(delays))])*4/3
			}
			if supplier%4 == 0 {
				received = p.afterOutage(sinceStart+received) - sinceStart
			}
			if sinceStart+received >= 1000*int64(p.Seconds+1) || min(received/tailFromMS, 1) != int64(s.Part) {
				continue
			}
			if draw>>16%duplicateIn == 0 {
				s.Duplicates = append(s.Duplicates, int32(len(s.Readings)))
			}
			s.Readings, s.ReceivedMS = append(s.Readings, m.land.Reading(vehicle, s.Second)), append(s.ReceivedMS, uint32(received))
		}
	}
}
