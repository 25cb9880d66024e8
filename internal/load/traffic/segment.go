package traffic

import (
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A laneRing is a lane's vehicles, one at each position. A vehicle that leaves by the lane's end comes back at its start.
type laneRing struct {
	first     uint64 // the number of its first vehicle
	positions uint32
	step      uint32 // positions that each vehicle moves on in a second
}

// A segment is a straight part of a lane, all in range of one station.
type segment struct {
	lane              *laneRing
	offset, positions uint32 // which of the lane's positions are here

	from, along, across grid.Point // a corner and two sides

	bearing    uint16 // in degrees clockwise from north
	limit      reading.Speed
	light, jam uint16 // phases of its traffic light, and of the waves of congestion
	anySpeed   bool   // speeds ignore the limit, and are spread evenly over the whole range
}

// appendReadings appends the readings of one second from the given fraction of the segment's positions.
// It uses integers only, so that every machine makes the same readings.
func (s *segment) appendReadings(receptions []Reception, second reading.Second, salt uint64, part float64, attributes bool) []Reception {
	n := int(float64(s.positions) * part)
	if n == 0 {
		return receptions
	}
	start := len(receptions)
	receptions = slices.Grow(receptions, n)[:start+n]

	stopped, cruise := s.conditions(second)
	lane, millis, gap := *s.lane, second.Millis(), (1<<32-1)/uint64(n)
	size := uint64(lane.positions)
	index := (uint64(s.offset) + size - uint64(second)*uint64(lane.step)%size) % size
	for i := range n {
		vehicle := mix(lane.first + index + 1)
		index++
		if index == size {
			index = 0
		}
		positionHash := mix(vehicle ^ salt)
		speedHash := (positionHash ^ positionHash>>29) * 0x9e3779b97f4a7c15
		along, across := int64(uint64(i)*gap+positionHash&0xffff*gap>>16), int64(positionHash>>16&0xffff)<<16
		speed := uint32(speedFactors[speedHash>>52]) * cruise >> 14
		speed += uint32(speedHash >> 50 & 3)
		if s.anySpeed {
			speed = 1 + uint32(speedHash>>50*uint64(reading.MaxSpeed)>>14)
		}
		if uint32(speedHash>>34&0xffff) < stopped {
			speed = 0
		}
		r := &receptions[start+i]
		r.Vehicle = vehicle
		r.Time = millis + int64(vehicle&0xffffff*1000>>24)
		r.Position.X = s.from.X + int32((int64(s.along.X)*along+int64(s.across.X)*across)>>32)
		r.Position.Y = s.from.Y + int32((int64(s.along.Y)*along+int64(s.across.Y)*across)>>32)
		r.Speed = reading.Speed(speed)
		r.Attributes = 0
		if attributes {
			r.Attributes = s.attributesOf(&r.Reading, speedHash)
		}
		r.Delay = uint16(positionHash >> 32 & 0xffff * (MaxDelay + 1) >> 16)
		r.Duplicate = positionHash>>48 < 1<<16/100
	}
	return receptions
}

// fleet has each class as often as it occurs among twenty vehicles.
var fleet = [20]reading.Class{
	reading.Other, reading.Truck, reading.Truck, reading.Bus, reading.Tram, reading.Motorcycle, reading.Bicycle,
	reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car, reading.Car,
}

// attributesOf gives a vehicle a heading within 8 degrees of its lane's. As in real feeds, many that stand still have none.
func (s *segment) attributesOf(r *reading.Reading, hash uint64) reading.Attributes {
	heading := reading.Heading((uint64(s.bearing)+360-8+hash>>16&0xffff*17>>16)%360 + 1)
	if r.Speed == 0 && hash>>33&1 == 0 {
		heading = reading.NoHeading
	}
	return reading.AttributesOf(heading, fleet[r.Vehicle>>32*uint64(len(fleet))>>32])
}

// conditions returns the fraction of vehicles that stand still, in 65536ths, and the speed around which the others cluster.
func (s *segment) conditions(second reading.Second) (stopped, cruise uint32) {
	const whole = 1 << 16
	light := triangle(s.light + uint16(second)*(whole/70))
	jam := triangle(s.jam + uint16(second)*(whole/300))
	// Each wave is a half on average, so this is a third on average.
	stopped = light*2/5 + jam*4/15
	cruise = uint32(s.limit)
	if jam > whole*2/3 {
		cruise -= cruise * (jam - whole*2/3) * 3 / 2 / whole
	}
	return stopped, cruise
}

// triangle rises from 0 to 65535 and falls again as phase goes once round.
func triangle(phase uint16) uint32 { return 2 * uint32(min(phase, ^phase)) }

// speedFactors is the quantile function of a moving vehicle's speed, in 16384ths of the cruising speed.
var speedFactors = func() (table [4096]uint16) {
	knots := []struct{ rank, percent int }{
		{0, 1}, {900, 75}, {1400, 92}, {2100, 100}, {2500, 100}, {3500, 106}, {4000, 120}, {4096, 160},
	}
	for k := 1; k < len(knots); k++ {
		a, b := knots[k-1], knots[k]
		for rank := a.rank; rank < b.rank; rank++ {
			table[rank] = uint16((a.percent<<14 + (b.percent-a.percent)<<14*(rank-a.rank)/(b.rank-a.rank)) / 100)
		}
	}
	return table
}()
