package main

import "github.com/gridline/gridline/internal/readfile"

// readFlags say what a file of readings does not say itself.
type readFlags struct {
	Columns          map[string]string `mapsep:"," placeholder:"FIELD=COLUMN,..." help:"Which column is the vehicle, time, lon, lat, speed, heading, class, tag or GTFS route, and the date if that has its own. Usual names are found unasked."`
	SpeedUnit        string            `placeholder:"UNIT" help:"mps, kmh, mph or knots. By default the one in the column's name."`
	EmptySpeedIsZero bool              `help:"Take a row whose speed is empty or -1 for a standstill."`
	TimeUnit         string            `placeholder:"UNIT" help:"Of times that are numbers: s, ms, us or ns. By default ms."`
	TimeFormat       string            `placeholder:"FORMAT" help:"Of times that are text but not ISO 8601, such as '%d/%m/%Y %H:%M:%S'."`
	Class            string            `help:"The class of the rows that have none, such as bus."`
	Tag              string            `help:"The tag of the rows that have none, such as their supplier."`
	TagPrefix        string            `help:"For a column of routes: as that of gridline gtfs."`
	Classes          map[string]string `mapsep:"," placeholder:"NAME=CLASS,..." help:"The file's own names of classes, such as van=car,hgv=truck."`
}

// format leaves the zone out unless it is given or the city's, so that a file means the same on every machine.
func (f *readFlags) format(tz zoneFlag) (format readfile.Format, err error) {
	format = readfile.Format{
		Columns: f.Columns, SpeedUnit: f.SpeedUnit, EmptySpeedIsZero: f.EmptySpeedIsZero, TimeUnit: f.TimeUnit, TimeFormat: f.TimeFormat, Class: f.Class, Classes: f.Classes, Tag: f.Tag, TagPrefix: f.TagPrefix,
	}
	if tz.TZ != "" {
		format.Zone, err = tz.zone()
	}
	return format, err
}
