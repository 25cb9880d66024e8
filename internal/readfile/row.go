package readfile

import (
	"math"
	"strings"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// NoVehicle is the id in a row that names none.
var NoVehicle = reading.VehicleID("")

// A Row is a reading, or what is known of one that was left out because it could not be read.
type Row struct {
	reading.Reading
	ClassUnknown bool // its class is Other only for want of a column, or of a name that is understood

	Unreadable           bool
	HasTime, HasPosition bool
	OrTime               int64 // if not 0, the time may as well be this

	SendMS  int64   // for a replay; by default the time
	Station float64 // for a replay; NaN if there is none
}

// A parser makes the rows of one part of a file.
type parser struct {
	*table
	job   *job
	cells [fieldCount]cell
	// quote returns where the current row is, and what it holds.
	quote func() Quote

	layout int // of the last time that was read
	rows   []Row
	counts counts
}

func (j *job) newParser(t *table, rows int) *parser {
	return &parser{table: t, job: j, cells: t.inPath, rows: make([]Row, 0, rows)}
}

// parse adds the row that is in the cells. A heading, a class or a tag that cannot be read costs only that field.
func (p *parser) parse() {
	p.counts.rows++
	var r Row
	var faulty field
	var problem string
	fault := func(which field, what string) {
		if problem == "" {
			faulty, problem = which, what
		}
	}
	number := func(which field) float64 {
		n, ok := p.cells[which].float()
		if !ok {
			fault(which, "is not a number")
			return math.NaN()
		} else if which < headingField && math.IsNaN(n) {
			fault(which, "is empty")
		}
		return n
	}

	var ok bool
	r.Time, r.OrTime, problem = p.time(p.cells[timeField], p.cells[dateField])
	faulty, r.HasTime = timeField, problem == "" || r.OrTime != 0
	lon, lat := number(lonField), number(latField)
	r.Position, r.HasPosition = grid.PointAt(lon, lat)
	if !r.HasPosition && math.Abs(lon) > 180 {
		fault(lonField, "is not in degrees from -180 to 180")
	} else if !r.HasPosition {
		fault(latField, "is not in degrees from -90 to 90")
	}
	if speed, isNumber := p.cells[speedField].float(); !isNumber {
		fault(speedField, "is not a number")
	} else if math.IsNaN(speed) || speed == -1 {
		if !p.EmptySpeedIsZero {
			fault(speedField, "is empty or -1: if that means a standstill, give --empty-speed-is-zero")
		}
	} else {
		r.Speed, ok = reading.SpeedOf(speed * p.mpsPerUnit)
		if !ok {
			fault(speedField, "is negative, or over 163.8 m/s")
		}
	}
	r.Vehicle, ok = p.cells[vehicleField].vehicle()
	if !ok {
		fault(vehicleField, "is a float that has lost its last digits: write the ids as text or as integers")
	} else if r.Vehicle == NoVehicle {
		p.note(vehicleField, "is empty: such a row gets no heading, and may not be told from another at the same time and position")
	}
	r.SendMS = r.Time
	if p.ForReplay {
		r.Station = number(stationField)
		if send := number(sendField); math.Abs(send) < longestMS {
			r.SendMS = int64(math.Floor(send))
		} else if !math.IsNaN(send) {
			fault(sendField, "is out of range")
		}
	}
	r.Attributes, r.Tag = reading.AttributesOf(p.heading(), p.classOf(&r)), p.tagOf()

	r.Unreadable = problem != ""
	if r.Unreadable {
		p.counts.leftOut.add(p.names[faulty], problem, p.quote)
	} else if exclude := p.job.sink.Exclude; exclude != nil {
		p.rows = append(p.rows, r)
		if reason := exclude(&p.rows[len(p.rows)-1].Reading); reason != "" {
			p.rows = p.rows[:len(p.rows)-1]
			p.counts.leftOut.add("", reason, p.quote)
		}
		return
	}
	p.rows = append(p.rows, r)
}

// malformed adds a line that cannot even be split into its cells.
func (p *parser) malformed(reason string) {
	p.counts.rows++
	p.counts.leftOut.add("", reason, p.quote)
	p.rows = append(p.rows, Row{Unreadable: true})
}

func (p *parser) heading() reading.Heading {
	degrees, isNumber := p.cells[headingField].float()
	heading, ok := reading.HeadingOf(degrees)
	if !isNumber || !ok && !math.IsNaN(degrees) && degrees != -1 {
		p.note(headingField, "is not from 0 to 360, and is taken as none")
		return reading.NoHeading
	}
	return heading
}

func (p *parser) classOf(r *Row) reading.Class {
	name := strings.TrimSpace(p.cells[classField].String())
	if class, known := p.classes[strings.ToLower(name)]; known {
		return class
	}
	if isNull(name) {
		r.ClassUnknown = p.Class == "" && p.names[classField] == ""
		return p.class
	}
	p.note(classField, "is not car, truck, bus, tram, motorcycle or bicycle, and is taken as other: see --classes")
	r.ClassUnknown = true
	return reading.Other
}

func (p *parser) tagOf() reading.Tag {
	which := tagField
	if p.names[routeField] != "" {
		which = routeField
	} else if p.names[tagField] == "" {
		return p.tag
	}
	name := strings.TrimSpace(p.cells[which].String())
	if isNull(name) {
		return p.tag
	}
	// One empty cell makes pandas write a column of route numbers as floats. Three zeros may be a thousand.
	if point := strings.IndexAny(name, ".,"); point > 0 && strings.Trim(name[:point], "0123456789") == "" && (name[point+1:] == "0" || name[point+1:] == "00") {
		name = name[:point]
	}
	if which == routeField {
		return reading.RouteTag(p.TagPrefix, name)
	}
	tag, err := reading.ParseTag(name)
	if err != nil {
		p.note(tagField, "is not "+reading.TagRule+", and is taken as none")
	}
	return tag
}

// note counts a row in which something has had to be assumed.
func (p *parser) note(which field, what string) { p.counts.assumed.add(p.names[which], what, p.quote) }

// flush hands over the rows so far.
func (p *parser) flush() error {
	j := p.job
	if w, watched := j.watchers.Load(p.path); watched {
		w.(Watcher).See(p.rows)
	}
	if err := j.sink.Take(p.rows); err != nil {
		return err
	}
	if rows := j.report.add(&p.counts); j.sink.Progress != nil {
		j.sink.Progress(min(1, float64(j.read.Load())/float64(max(1, j.size))), rows)
	}
	p.rows, p.counts = p.rows[:0], counts{}
	return j.ctx.Err()
}
