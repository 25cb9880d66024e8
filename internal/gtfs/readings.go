package gtfs

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Reasons why a report cannot become a reading.
const (
	BadEntity  = "bad_entity"
	NoTime     = "no_time"
	NoPosition = "no_position"
	NoSpeed    = "no_speed"
	BadSpeed   = "bad_speed"
)

// maxDeriveMS is the longest time between two reports over which a straight line says anything about speed.
const maxDeriveMS = 120_000

// A fix is where a vehicle was, and when.
type fix struct {
	time     int64
	position grid.Point
}

// newReadings remembers this feed's vehicles in place of the last one's, so memory is bounded by a feed's size.
func (b *Bridge) newReadings(feed *feed, poll *Poll) []reading.Reading {
	var readings []reading.Reading
	fixes := make(map[uint64]fix, len(b.last))
	for entity, err := range feed.entities {
		if err != nil {
			poll.Skipped[BadEntity]++
			continue
		}
		if entity.Vehicle == nil || entity.GetIsDeleted() {
			continue
		}
		poll.Vehicles++
		r, why := b.locate(feed.header, entity)
		if why == "" {
			last, known := fixes[r.Vehicle]
			if !known {
				last = b.last[r.Vehicle]
			}
			fixes[r.Vehicle] = (fix{r.Time, r.Position})
			if fixes[r.Vehicle] == last {
				continue
			}
			r.Speed, why = b.speed(entity.Vehicle.Position, last, fixes[r.Vehicle])
		}
		if why != "" {
			poll.Skipped[why]++
			continue
		}
		readings = append(readings, r)
	}
	b.last = fixes
	return readings
}

// locate returns a reading that lacks only its speed, or why there is none.
func (b *Bridge) locate(header *realtime.FeedHeader, entity *realtime.FeedEntity) (r reading.Reading, why string) {
	report := entity.Vehicle
	seconds := cmp.Or(report.GetTimestamp(), header.GetTimestamp())
	if seconds == 0 || seconds > math.MaxUint32 {
		return r, NoTime
	}
	// Feeds put a vehicle that has no fix at 0, 0.
	position, ok := grid.PointAt(float64(report.Position.GetLongitude()), float64(report.Position.GetLatitude()))
	if !ok || position == (grid.Point{}) || report.Position.Longitude == nil || report.Position.Latitude == nil {
		return r, NoPosition
	}
	heading := reading.NoHeading
	if bearing := report.Position.Bearing; bearing != nil {
		heading, _ = reading.HeadingOf(float64(*bearing)) // some feeds write -1 for none
	}
	id := cmp.Or(report.Vehicle.GetId(), report.Vehicle.GetLicensePlate())
	if id == "" {
		// An entity's id may change with each feed, and several vehicles may have one label. So the report stands for
		// itself: it is the same reading whenever it is seen, and has no earlier report to derive a speed from.
		id = fmt.Sprintf("%s/%d/%d/%d", report.Vehicle.GetLabel(), seconds, position.X, position.Y)
	}
	return reading.Reading{
		Vehicle: reading.VehicleID(b.Fleet + "/" + id), Time: int64(seconds) * 1000, Position: position, Attributes: reading.AttributesOf(heading, b.Class),
	}, ""
}

func (b *Bridge) speed(p *realtime.Position, last, now fix) (_ reading.Speed, why string) {
	mps := float64(p.GetSpeed())
	if p.Speed == nil {
		elapsed := now.time - last.time
		if !b.DeriveSpeed || elapsed <= 0 || elapsed > maxDeriveMS {
			return 0, NoSpeed
		}
		mps = metres(last.position, now.position) / (float64(elapsed) / 1000)
	}
	speed, ok := reading.SpeedOf(mps)
	if !ok {
		return 0, BadSpeed
	}
	return speed, ""
}

func metres(p, q grid.Point) float64 {
	lonScale := grid.Box{Min: p, Max: q}.LonScale()
	return math.Hypot((float64(q.X)-float64(p.X))*lonScale, float64(q.Y)-float64(p.Y)) / grid.UnitsPerDegree * grid.MetresPerDegree
}

func ages(readings []reading.Reading, now time.Time) (median, oldest int64) {
	if len(readings) == 0 {
		return 0, 0
	}
	ages := make([]int64, len(readings))
	for i, r := range readings {
		ages[i] = now.UnixMilli() - r.Time
	}
	slices.Sort(ages)
	return ages[len(ages)/2], ages[len(ages)-1]
}
