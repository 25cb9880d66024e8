package client

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

type (
	// A Reading is one vehicle's position and speed, in the integers in which it is saved: Vehicle (uint64), Time (Unix milliseconds),
	// Position, Speed, Attributes and Tag. NewReading makes one from everyday units.
	Reading = reading.Reading
	// A Position is a longitude (X) and a latitude (Y) in units of 1e-7 degrees.
	Position = grid.Point
	// A Speed is in units of 0.01 m/s, up to 16380.
	Speed = reading.Speed
	// Attributes are a reading's heading and class. The zero value has neither. NewAttributes makes others.
	Attributes = reading.Attributes
	// A Tag is the sender's own name for a reading's route, fleet or supplier, as a number. The zero value is none. NewTag makes others.
	Tag = reading.Tag
	// A ReadingStatus is what became of a reading. With SendOptions.ReportGrace, a reading that was saved after its second's seal has none of the
	// statuses below: its Plain method gives Saved, and its Age method by how many seconds it was delayed. See also [Sender.CountedFrom].
	ReadingStatus = reading.Status
)

// The statuses of a reading.
const (
	Saved   = reading.Saved   // on disk at two or more stations, and counted exactly once
	Late    = reading.Late    // it came after the city's late_s; never counted
	Early   = reading.Early   // stamped more than 5 s ahead; not counted by this request
	Invalid = reading.Invalid // out of range, or outside the city; never counted
	Unknown = reading.Unknown // perhaps counted: send it again, to any station
	Expired = reading.Expired // perhaps counted, and too old to be looked up
	Shed    = reading.Shed    // there was no room for it; not counted by this request
)

// NewReading rounds a reading just as a station rounds one that is sent as JSON.
func NewReading(vehicle string, at time.Time, lon, lat, speedMPS float64) (Reading, error) {
	position, ok := grid.PointAt(lon, lat)
	if !ok {
		return Reading{}, fmt.Errorf("lon %v, lat %v is not on the globe", lon, lat)
	}
	speed, ok := reading.SpeedOf(speedMPS)
	if !ok {
		return Reading{}, fmt.Errorf("speed %v is not from 0 to %v m/s", speedMPS, reading.MaxSpeed.MPS())
	}
	return Reading{Vehicle: reading.VehicleID(vehicle), Time: at.UnixMilli(), Position: position, Speed: speed}, nil
}

// NoHeading is what to give NewAttributes for a vehicle whose heading is not known.
var NoHeading = math.NaN()

// NewAttributes rounds a heading, in degrees clockwise from north, just as a station does. The class is a name such as "bus", or empty.
func NewAttributes(headingDeg float64, class string) (Attributes, error) {
	heading, ok := reading.HeadingOf(headingDeg)
	if !ok && !math.IsNaN(headingDeg) {
		return 0, fmt.Errorf("heading %v is not from 0 to 360 degrees", headingDeg)
	}
	number, ok := reading.ParseClass(cmp.Or(class, "other"))
	if !ok {
		return 0, fmt.Errorf("class %q is not car, truck, bus, tram, motorcycle, bicycle or other", class)
	}
	return reading.AttributesOf(heading, number), nil
}

// NewTag returns the tag of a name of up to 12 characters of a-z, 0-9, '-', '_', '.' and ':'. Capitals stand for small letters.
func NewTag(name string) (Tag, error) { return reading.ParseTag(name) }
