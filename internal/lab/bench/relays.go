package bench

import (
	"math"
	"math/rand/v2"

	"github.com/gridline/gridline/internal/load"
)

// In the relays profile, delays have a long tail, links stall, and some vehicles are heard by stations far from where they drive.
const (
	medianDelayMS, delaySpread = 30, 1.1 // of a log-normal distribution
	stallIn                    = 4       // a station's link stalls in one second of this many
	minStallMS, maxStallMS     = 100, 400
	// Each station hears one in relayedIn of the vehicles of each of farStations others.
	farStations, relayedIn = 3, 20
	// lastArrivalMS is how long after their second's start all readings have come. With the senders' tick that is 150 ms before the seal.
	lastArrivalMS = 1300
)

// withRelays makes a source of so many stations untidy in those ways.
func withRelays(source load.Source, stations int, seed uint64) load.Source {
	return func(s *load.StationSecond) {
		random := rand.New(rand.NewPCG(seed+uint64(s.Station), uint64(s.Second)))
		var stallFrom, stallUntil float64
		if random.IntN(stallIn) == 0 {
			stallFrom = lastArrivalMS * random.Float64()
			stallUntil = stallFrom + minStallMS + (maxStallMS-minStallMS)*random.Float64()
		}
		var heard load.StationSecond
		for far := range 1 + farStations {
			heard.Reset((s.Station+far*stations/(1+farStations))%stations, s.Second)
			source(&heard)
			for i, r := range heard.Readings {
				if relay := int(r.Vehicle % relayedIn); relay != far && (far > 0 || relay <= farStations) {
					continue
				}
				received := float64(heard.ReceivedMS[i]) + medianDelayMS*math.Exp(delaySpread*random.NormFloat64())
				if received > stallFrom {
					received = max(received, stallUntil)
				}
				if random.IntN(100) == 0 {
					s.Duplicates = append(s.Duplicates, int32(len(s.Readings)))
				}
				s.Readings, s.ReceivedMS = append(s.Readings, r), append(s.ReceivedMS, uint32(min(received, lastArrivalMS)))
			}
		}
	}
}
