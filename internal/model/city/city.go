// Package city reads the city file, and says which station each cell belongs to.
package city

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/wallclock"
)

// A StationID is a station's id in the city file. It also names the group that keeps that station's log.
type StationID int32

// Name is the name of the station's node.
func (id StationID) Name() string { return "station-" + strconv.Itoa(int(id)) }

// StationNamed is the inverse of Name.
func StationNamed(name string) (id StationID, ok bool) {
	number, err := strconv.Atoi(strings.TrimPrefix(name, "station-"))
	return StationID(number), err == nil && StationID(number).Name() == name
}

// Union returns the ids of a list that is in order, and of any other, in order. It changes neither, so lists may be shared.
func Union(ordered, other []StationID) []StationID {
	for _, id := range other {
		if i, listed := slices.BinarySearch(ordered, id); !listed {
			ordered = slices.Insert(slices.Clip(ordered), i, id)
		}
	}
	return ordered
}

// A Station is a roadside station's id and position.
type Station struct {
	ID  StationID `json:"id"`
	Lon float64   `json:"lon"`
	Lat float64   `json:"lat"`
}

// A File is the city file. Most of it is fixed when a cluster is bootstrapped. The comments of its fields make docs/reference/settings.md.
type File struct {
	// BBox is the city's west, south, east and north, in degrees.
	BBox []float64 `json:"bbox"`
	// Stations lists at least three roadside stations, each with an id, a lon and a lat. Each has a shard: the cells that are nearest to it.
	Stations []Station `json:"stations"`
	// Shards is given in place of Stations for a data centre, whose stations have no places. It is the most groups that the cluster can have, from 3 to 4,096.
	Shards int `json:"shards,omitempty"`

	// TimeZone is the IANA name of the zone of the city's clocks. "gridline time-zone" sets another on a running cluster.
	TimeZone string `json:"time_zone,omitempty"`

	// CellM is the side of a cell, in metres. By default there are about 50 cells for each shard. Areas are exact whatever it is.
	CellM float64 `json:"cell_m,omitempty"`
	// GraceMS is the time from a second's end to its seal. Every answer waits at least so long.
	GraceMS int `json:"grace_ms,omitempty"`

	// LateS is for how many seconds after its seal a second's readings are still saved. "gridline late raise" raises it, and it cannot be lowered.
	//
	// It is 0 in a file without it, as suits roadside radios: answers are then final, and vehicles' ids go sooner.
	// Set it for any other feed, as "gridline init" does (journal/one-setting.md).
	LateS int `json:"late_s,omitempty"`
	// LaterGracesMS sets LateS to its largest value, less GraceMS and rounded up.
	LaterGracesMS []int `json:"later_graces_ms,omitempty"`

	// CommitMS is the time between a station's commits, for which an acknowledgement waits. A shorter one costs CPU.
	// Without a LateS, the default is at most GraceMS.
	CommitMS int `json:"commit_ms,omitempty"`
	// RetentionS is how long stations keep readings, and so the longest window.
	RetentionS int `json:"retention_s,omitempty"`
	// ResendHorizonS is how long a sender can learn what became of a reading by sending it again.
	// The default and the least grow by the whole seconds of GraceMS.
	ResendHorizonS int `json:"resend_horizon_s,omitempty"`
	// HistoryBinS is the length of a bin of history. It must divide 900.
	HistoryBinS int `json:"history_bin_s,omitempty"`
	// HistoryDays is how long bins are kept.
	HistoryDays int `json:"history_days,omitempty"`

	// AutonomyS is for how long groups go on saving without a coordinator, and so how long a group waits that has lost all its members.
	// It is an hour by default, and may be from 15 s to a week.
	AutonomyS int `json:"autonomy_s,omitempty"`

	// CentreMbit is the width of a link to the centre that all stations share, or 0 if the link is wide or its width is not known.
	CentreMbit float64 `json:"centre_mbit,omitempty"`

	// UplinkMbit is the least width of the stations' uplinks, or 0 if it is not known. Only wide uplinks let a few hubs keep all shards.
	UplinkMbit float64 `json:"uplink_mbit,omitempty"`

	// HistoryHoldS limits for how long stations hold readings beyond RetentionS while history lacks their bins.
	//
	// It is 0, for no limit, because those bins are then lost. Set it if stations should rather take new readings than keep old ones,
	// once their disks are nearly full (journal/bugs/history-gives-up-bins-that-stations-had.md).
	HistoryHoldS int `json:"history_hold_s,omitempty"`

	// ArchiveDays is for how long readings are kept in the store of history, so that any place can be asked about afterwards.
	//
	// It is off because a reading takes 5 to 7 bytes, and because a lone vehicle can be followed in the files. Turn it on
	// if the store has the room, and only trusted people can read it (journal/archive.md).
	ArchiveDays int `json:"archive_days,omitempty"`
	// ArchiveMinCount is the least min_count of all but administrators, while the archive is on. The default is then 30.
	ArchiveMinCount int `json:"archive_min_count,omitempty"`
}

// Fixed returns the file without the settings that may be changed later.
func (f File) Fixed() File {
	f.CentreMbit, f.HistoryHoldS, f.ArchiveDays, f.ArchiveMinCount = 0, 0, 0, 0
	f.TimeZone, f.LateS, f.LaterGracesMS, f.UplinkMbit = "", 0, nil, 0
	if f.CommitMS == min(250, f.GraceMS/2) { // Folders of format 1 have this for a file that leaves it out.
		f.CommitMS = min(500, f.GraceMS)
	}
	return f
}

// FixedAlike returns what Fixed gives for this file, and for this file with late_s added or taken out. That changes the default of
// commit_ms, and a cluster keeps the value with which it began.
func (f File) FixedAlike() []File {
	fixed := f.Fixed()
	short, long := fixed, fixed
	short.CommitMS, long.CommitMS = min(500, f.GraceMS), 500
	if fixed.CommitMS != short.CommitMS && fixed.CommitMS != long.CommitMS {
		return []File{fixed}
	}
	return []File{short, long}
}

// SameCity reports whether two files can describe one cluster.
func (f File) SameCity(other File) bool {
	return slices.ContainsFunc(f.FixedAlike(), func(alike File) bool { return reflect.DeepEqual(alike, other.Fixed()) })
}

// Zone returns the file's time zone, or this machine's if the file names none.
func (f *File) Zone() *time.Location {
	if zone, err := wallclock.Zone(f.TimeZone); err == nil && f.TimeZone != "" {
		return zone
	}
	return time.Local
}

// Autonomy returns AutonomyS, or its default of an hour.
func (f *File) Autonomy() reading.Second { return reading.Second(cmp.Or(f.AutonomyS, 3600)) }

const (
	// GroupSize is the number of stations that keep each log.
	GroupSize = 3
	// MaxShards bounds the shards of a data centre.
	MaxShards = 4096

	// DefaultGraceMS is the default of grace_ms.
	DefaultGraceMS = 500
	// UsualLateS is the late_s that new cities are given. It suits phones, trackers and transit feeds.
	UsualLateS = 120

	// The defaults of the settings for history.
	DefaultHistoryBinS, DefaultHistoryDays = 300, 400

	cellsPerStation        = 50
	defaultArchiveMinCount = 30
)

// A City is a checked File with its defaults filled in. It is safe for concurrent use.
type City struct {
	File
	Grid     grid.Grid
	Schedule schedule.Schedule
	homes    homes
	index    map[StationID]int32 // into Stations
	ranks    [][2]float32        // of Stations
}

// New checks f and fills in its defaults.
func New(f File) (*City, error) {
	box, err := f.box()
	if err != nil {
		return nil, err
	}
	if err := f.spreadShards(box); err != nil {
		return nil, err
	}
	if err := f.checkStations(); err != nil {
		return nil, err
	}
	if err := f.applyDefaults(box); err != nil {
		return nil, err
	}
	g, err := grid.New(box, f.CellM)
	if err != nil {
		return nil, fmt.Errorf("bbox and cell_m: %w", err)
	}
	index := make(map[StationID]int32, len(f.Stations))
	for i, s := range f.Stations {
		index[s.ID] = int32(i)
	}
	times, err := schedule.New(f.GraceMS, f.ResendHorizonS, f.RetentionS).With(f.LaterGracesMS, 0)
	if err != nil {
		return nil, fmt.Errorf("later_graces_ms: %w", err)
	}
	f.LaterGracesMS = nil
	for _, g := range times.Later() {
		f.LaterGracesMS = append(f.LaterGracesMS, int(times.GraceMS(g.Delay)))
	}
	times = times.Raised(reading.Second(f.LateS), 0)
	f.LateS = int(times.Late())
	c := &City{File: f, Grid: g, Schedule: times, homes: newHomes(&g, f.Stations), index: index}
	c.rankStations()
	return c, nil
}

func (f *File) box() (grid.Box, error) {
	if len(f.BBox) != 4 {
		return grid.Box{}, errors.New("bbox: want four numbers: west, south, east, north")
	}
	southWest, ok1 := grid.PointAt(f.BBox[0], f.BBox[1])
	northEast, ok2 := grid.PointAt(f.BBox[2], f.BBox[3])
	if !ok1 || !ok2 {
		return grid.Box{}, errors.New("bbox: longitudes must be within ±180 and latitudes within ±90")
	}
	if southWest.X >= northEast.X || southWest.Y >= northEast.Y {
		return grid.Box{}, errors.New("bbox: west must be less than east, and south less than north")
	}
	return grid.Box{Min: southWest, Max: northEast}, nil
}

// InDataCentre reports whether the stations have no places.
func (f *File) InDataCentre() bool { return f.Shards != 0 }

// spreadShards gives a data centre's shards equal parts of the box, unless the file places them.
func (f *File) spreadShards(box grid.Box) error {
	switch {
	case f.Shards == 0 || f.Shards == len(f.Stations):
		return nil
	case len(f.Stations) > 0:
		return errors.New("shards: give that for a data centre, or stations for the roadside, and not both")
	case f.Shards < GroupSize || f.Shards > MaxShards:
		return fmt.Errorf("shards: %d is not from %d to %d", f.Shards, GroupSize, MaxShards)
	}
	width, height := f.BBox[2]-f.BBox[0], f.BBox[3]-f.BBox[1]
	rows := min(max(1, int(math.Round(math.Sqrt(float64(f.Shards)*height/(width*box.LonScale()))))), f.Shards)
	at := func(least, length float64, i, n int) float64 { // rounded, so that all processors agree
		return math.Round((least+length*float64(2*i+1)/float64(2*n))*1e6) / 1e6
	}
	for row := range rows {
		columns := (row+1)*f.Shards/rows - row*f.Shards/rows
		for column := range columns {
			f.Stations = append(f.Stations, Station{StationID(len(f.Stations)), at(f.BBox[0], width, column, columns), at(f.BBox[1], height, row, rows)})
		}
	}
	return nil
}

func (f *File) checkStations() error {
	if len(f.Stations) < GroupSize {
		return fmt.Errorf("stations: %d given, but each log needs %d to keep it", len(f.Stations), GroupSize)
	}
	seen := make(map[StationID]bool, len(f.Stations))
	for i, s := range f.Stations {
		if s.ID < 0 || seen[s.ID] {
			return fmt.Errorf("stations[%d].id: %d is negative or used twice", i, s.ID)
		}
		seen[s.ID] = true
		if _, ok := grid.PointAt(s.Lon, s.Lat); !ok {
			return fmt.Errorf("stations[%d]: lon %v, lat %v is not on the globe", i, s.Lon, s.Lat)
		}
	}
	return nil
}

// applyDefaults fills in the settings that were left out, and checks the settings that were given.
func (f *File) applyDefaults(box grid.Box) error {
	if f.CellM == 0 {
		squareDegrees := (f.BBox[2] - f.BBox[0]) * box.LonScale() * (f.BBox[3] - f.BBox[1])
		f.CellM = grid.MetresPerDegree * math.Sqrt(squareDegrees/float64(cellsPerStation*len(f.Stations)))
	}
	if !(f.CellM > 0) {
		return fmt.Errorf("cell_m: %v is not a length", f.CellM)
	}
	if f.UplinkMbit < 0 {
		return fmt.Errorf("uplink_mbit: %v is negative", f.UplinkMbit)
	}
	if f.CentreMbit < 0 {
		return fmt.Errorf("centre_mbit: %v is negative", f.CentreMbit)
	}
	if least, most := 15, 7*86400; f.AutonomyS != 0 && (f.AutonomyS < least || f.AutonomyS > most) {
		return fmt.Errorf("autonomy_s: %d is not between %d and %d", f.AutonomyS, least, most)
	}
	for _, n := range f.Numbers() {
		if *n.Value == 0 {
			*n.Value = n.Default
		}
		if *n.Value < n.Least || *n.Value > n.Most {
			return fmt.Errorf("%s: %d is not from %d to %d", n.Name, *n.Value, n.Least, n.Most)
		}
	}
	if 900%f.HistoryBinS != 0 {
		return fmt.Errorf("history_bin_s: %d does not divide 900, so bins would not add up to quarter hours", f.HistoryBinS)
	}
	return nil
}

// A Number is a setting that is a whole number within a range.
type Number struct {
	Name                 string
	Value                *int
	Default, Least, Most int
}

// Numbers returns the file's whole numbers, with the defaults and ranges that they have beside its other settings.
func (f *File) Numbers() []Number {
	// By default the grace holds two commits, which gives a reading that went to the wrong owner time to reach the right
	// one. A late_s gives it that time anyway.
	commitMS := min(500, cmp.Or(f.GraceMS, DefaultGraceMS))
	if f.LateS > 0 || len(f.LaterGracesMS) > 0 {
		commitMS = 500
	}
	return []Number{
		{"grace_ms", &f.GraceMS, DefaultGraceMS, 50, schedule.MaxFirstMS},
		{"late_s", &f.LateS, 0, 0, int(schedule.MaxDelay)},
		{"commit_ms", &f.CommitMS, commitMS, 10, 1000},
		{"retention_s", &f.RetentionS, 3600, 1, 7 * 86400},
		{"resend_horizon_s", &f.ResendHorizonS, 60 + f.GraceMS/1000, 2 + f.GraceMS/1000, 3600},
		{"history_bin_s", &f.HistoryBinS, DefaultHistoryBinS, 5, 900},
		{"history_days", &f.HistoryDays, DefaultHistoryDays, 1, 36_500},
		{"history_hold_s", &f.HistoryHoldS, 0, 0, math.MaxInt32},
		{"archive_days", &f.ArchiveDays, 0, 0, 36_500},
		{"archive_min_count", &f.ArchiveMinCount, defaultArchiveMinCount * min(f.ArchiveDays, 1), 0, math.MaxInt32},
	}
}

// ArchivePiece is how many seconds of arrival a merger writes to one file of the archive. They should fit in its cache of frames.
func (c *City) ArchivePiece() reading.Second {
	const manyStations, shortPiece = 64, 60
	if len(c.Stations) > manyStations {
		return reading.Second(min(c.HistoryBinS, shortPiece))
	}
	return reading.Second(c.HistoryBinS)
}

// HasStation reports whether the city file places a station.
func (c *City) HasStation(id StationID) bool { return c.HasShard(id) && !c.InDataCentre() }

// HasShard reports whether an id is a shard's.
func (c *City) HasShard(id ShardID) bool {
	_, listed := c.index[id]
	return listed
}

// Index returns a station's position in the city file, and whether it is listed there.
func (c *City) Index(id StationID) (int, bool) {
	i, listed := c.index[id]
	return int(i), listed
}
