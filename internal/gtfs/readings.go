package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// Reasons why a report cannot become a reading.
const (
	BadEntity  = "bad_entity"
	NoVehicle  = "no_vehicle" // it is a trip update or an alert, in a feed that has no vehicle at all
	NoTime     = "no_time"
	NoPosition = "no_position"
	BadSpeed   = "bad_speed"
	NoSpeed    = "no_speed"   // and none is derived, because the feed has none at all
	NoUnit     = "no_unit"    // the bridge only measures
	WrongUnit  = "wrong_unit" // the vehicle's speeds are far above or below its pace

	Thinned = "thinned" // its vehicle has an earlier report in the same interval

	// Why no speed can be derived.
	NoSpeedYet = "no_speed_yet" // there are too few earlier reports
	TooSeldom  = "too_seldom"   // the vehicle has driven on since a report that is too old to start from
	Jump       = "jump"         // its position or the one before is a stray
	NoID       = "no_id"
	NoFixTime  = "no_fix_time" // the report's time is not that of its position
)

// maxRemembered is how many reports and vehicles are remembered, beyond the ones in the latest feed.
const maxRemembered = 1 << 18

// A report is a reading that may still lack its speed and heading.
type report struct {
	reading.Reading
	statedMPS *float64
	named     bool // the vehicle can be followed from one report to the next
	ownTime   bool // as against the feed's

	id      string // as the feed gives it
	newest  bool   // of its vehicle
	step    step
	vehicle vehicle // as of this report
	verdict track.Verdict
}

// An identity is what makes two reports the same reading.
type identity struct {
	vehicle  uint64
	time     int64
	position grid.Point
}

func (r *report) statesMotion() bool { return r.statedMPS != nil && *r.statedMPS > 0 }

// newReadings returns the readings of a feed that were not in an earlier one.
func (b *Bridge) newReadings(feed *feed, poll *Poll) (readings []reading.Reading) {
	now := time.Now()
	reports := b.newReports(feed, poll, now)
	tooSoon := b.pace.note(reports)
	b.units.Expire(now.UnixMilli())
	for i := range reports {
		if b.isPlaceholder(&reports[i]) {
			reports[i].statedMPS = nil
		}
		b.judgeUnit(&reports[i])
	}
	for i := range reports {
		r := &reports[i]
		var why string
		r.Speed, why = b.speed(r, tooSoon)
		if v, remembered := b.vehicles[r.Vehicle]; remembered && r.newest {
			v.unusable, v.stands = slices.Contains(unusableReasons, why), why == "" && track.Stands(r.Speed)
			b.vehicles[r.Vehicle] = v
		}
		if why == WrongUnit && !r.vehicle.unusable && r.vehicle.firstMS < r.Time {
			poll.WrongSinceMS = min(cmp.Or(poll.WrongSinceMS, r.vehicle.firstMS), r.vehicle.firstMS)
		}
		if why == WrongUnit && r.verdict.IsWrong() {
			poll.WrongUnit = append(poll.WrongUnit, r.id)
		}
		if why != "" {
			poll.Skipped[why]++
			continue
		}
		readings = append(readings, r.Reading)
		if r.statedMPS == nil {
			poll.DerivedSpeeds++
		}
	}
	poll.DerivedHeadings = b.headings.Fill(readings, now.UnixMilli())
	all := len(readings)
	readings = b.Thinner.Keep(readings, now.UnixMilli(), 0)
	if len(readings) < all {
		poll.Skipped[Thinned] = all - len(readings)
	}
	b.intervals.Note(readings)
	poll.Unequal = b.intervals.Unequal()
	for _, r := range readings {
		if r.Attributes.Heading() == reading.NoHeading {
			poll.WithoutHeading++
		}
		if r.Tag == reading.NoTag {
			poll.WithoutRoute++
		}
	}
	b.lacksVehicles = b.tooManyUnusable(poll, now)
	return readings
}

func (b *Bridge) newReports(feed *feed, poll *Poll, now time.Time) (reports []report) {
	if b.vehicles == nil {
		b.vehicles, b.seen = map[uint64]vehicle{}, map[identity]time.Time{}
	}
	others := 0
	for entity, err := range feed.entities {
		if err != nil {
			poll.Skipped[BadEntity]++
			continue
		}
		if entity.Vehicle == nil || entity.GetIsDeleted() {
			if entity.TripUpdate != nil || entity.Alert != nil {
				others++
			}
			continue
		}
		poll.Vehicles++
		r, why := b.locate(feed.header, entity.Vehicle)
		if why != "" {
			poll.Skipped[why]++
			continue
		}
		key := identity{r.Vehicle, r.Time, r.Position}
		_, known := b.seen[key]
		b.seen[key] = now
		if !known {
			b.follow(&r, now)
			reports = append(reports, r)
		}
	}
	if poll.Vehicles == 0 && others > 0 {
		poll.Skipped[NoVehicle] = others
	}
	b.forget(poll.Vehicles, now)
	return reports
}

// follow moves a vehicle on to a new report, unless that is older than its last, or dated far ahead.
func (b *Bridge) follow(r *report, now time.Time) {
	b.statesSpeeds = b.statesSpeeds || r.statesMotion()
	r.vehicle = b.vehicles[r.Vehicle]
	r.newest = r.Time > r.vehicle.time && r.Time <= now.UnixMilli()+track.MaxStepMS
	if r.newest {
		r.step = r.vehicle.advance(r)
		r.vehicle.heard, r.vehicle.named = now, r.named
		b.vehicles[r.Vehicle] = r.vehicle
	}
}

// forget keeps what the last feed lacked for a while. A differential one has only the vehicles that have just reported,
// and a feed's servers may be at different versions.
func (b *Bridge) forget(inLastFeed int, now time.Time) {
	const keepReports, keepVehicles = track.MaxStepMS * time.Millisecond, 72 * time.Hour
	crowded := len(b.seen) > inLastFeed+maxRemembered
	maps.DeleteFunc(b.seen, func(_ identity, seen time.Time) bool {
		return now.Sub(seen) > keepReports || crowded && seen.Before(now)
	})
	crowded = len(b.vehicles) > inLastFeed+maxRemembered
	maps.DeleteFunc(b.vehicles, func(_ uint64, v vehicle) bool {
		return now.Sub(v.heard) > keepVehicles || (crowded || !v.named) && v.heard.Before(now)
	})
}

// locate returns what a report itself says, or why it is of no use.
func (b *Bridge) locate(header *realtime.FeedHeader, stated *realtime.VehiclePosition) (r report, why string) {
	stamp := stated.GetTimestamp()
	r.ownTime = stamp != 0
	if !r.ownTime && b.FeedTime {
		stamp = header.GetTimestamp()
	}
	// Feeds put a vehicle that has no fix at 0, 0.
	position, ok := grid.PointAt(float64(stated.Position.GetLongitude()), float64(stated.Position.GetLatitude()))
	if !ok || position == (grid.Point{}) || stated.Position.Longitude == nil || stated.Position.Latitude == nil {
		return r, NoPosition
	}
	r.Time = millis(stamp)
	if r.Time == 0 {
		return r, NoTime
	}
	// Some feeds write -1 for no bearing or no speed.
	heading := reading.NoHeading
	if bearing := stated.Position.Bearing; bearing != nil {
		heading, _ = reading.HeadingOf(float64(*bearing))
	}
	if speed := stated.Position.Speed; speed != nil && *speed >= 0 {
		r.statedMPS = new(float64(*speed) * cmp.Or(b.MPSPerUnit, 1))
	}
	id := cmp.Or(stated.Vehicle.GetId(), stated.Vehicle.GetLicensePlate())
	r.named = id != ""
	if !r.named {
		// An entity's id may change with each feed, and several vehicles may have one label. So the report stands for
		// itself: it is the same reading whenever it is seen, and has no earlier report to derive a speed from.
		id = fmt.Sprintf("%s/%d/%d/%d", stated.Vehicle.GetLabel(), r.Time/1000, position.X, position.Y)
	}
	r.Vehicle, r.Position, r.Attributes = reading.VehicleID(b.Fleet+"/"+id), position, reading.AttributesOf(heading, b.Class)
	r.id, r.Tag = id, reading.RouteTag(b.TagPrefix, strings.TrimSpace(stated.Trip.GetRouteId()))
	return r, ""
}

// millis converts a timestamp, or returns 0. The standard asks for seconds, but some feeds give a smaller unit, which the size of the number shows.
func millis(stamp uint64) int64 {
	const year2001 = 1e9
	if stamp <= math.MaxUint32 {
		return int64(stamp) * 1000
	}
	for stamp/1000 > math.MaxUint32 {
		stamp /= 1000
	}
	if stamp/1000 < year2001 {
		return 0
	}
	return int64(stamp)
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
