package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// Closing yields the group's epochs that are fenced, and not yet closed.
func (g Group) Closing(yield func(*epoch.Epoch) bool) {
	for i := range g.Epochs {
		if e := &g.Epochs[i]; e.Fenced && !e.Closed && !yield(e) {
			return
		}
	}
}

// HasUnclosedEpochOn reports whether a station is named by an epoch that is pending, open or in doubt.
func (g Group) HasUnclosedEpochOn(station city.StationID) bool {
	for i := range g.Epochs {
		if e := &g.Epochs[i]; !e.Closed && e.Seat(station) >= 0 {
			return true
		}
	}
	return false
}

// IsEmpty reports whether the group is known to have saved and lent nothing in a second, and to have no frame of it.
func (g Group) IsEmpty(s reading.Second) bool {
	_, coverage := epoch.Locate(g.Epochs, s)
	return coverage == epoch.Empty
}

// IsEmptyThroughout reports whether IsEmpty holds for all the seconds from first through last.
func (g Group) IsEmptyThroughout(first, last reading.Second) bool {
	return g.IsEmpty(first) && g.IsEmpty(last) && !slices.ContainsFunc(g.Epochs, func(e epoch.Epoch) bool { return first < e.First && e.First <= last })
}

// AwaitsEpoch reports whether an epoch that has stopped may yet settle any of the seconds from first through last.
func (g Group) AwaitsEpoch(first, last reading.Second) bool {
	for i := range g.Epochs {
		if e := &g.Epochs[i]; !e.Closed && !e.Lost && (e.Frozen || e.End != 0) {
			if from := max(first, epoch.FirstUnrecorded(g.Epochs[:i+1])); from <= last && (e.End == 0 || from < e.End) {
				return true
			}
		}
	}
	return false
}

// Frameless yields the seconds that closed epochs have left without frames. They include all for which IsEmpty is true.
func (g Group) Frameless(yield func(SecondRange) bool) {
	var from reading.Second
	for i := range g.Epochs {
		e := &g.Epochs[i]
		if from != 0 && from < e.First && !yield(SecondRange{From: from, Through: e.First - 1}) {
			return
		}
		from = max(from, e.First, e.Record.Second+1)
		if e.Closed && from > 1 && from < e.End && !yield(SecondRange{From: from, Through: e.End - 1}) {
			return
		}
		from = max(from, e.End)
	}
}

// epochStations returns the stations that the group's epochs name, each once.
func (g Group) epochStations() (stations []city.StationID) {
	for i := range g.Epochs {
		for _, p := range g.Epochs[i].Members {
			if !slices.Contains(stations, p.Station) {
				stations = append(stations, p.Station)
			}
		}
	}
	return stations
}

// RunsSince reports whether an epoch that began with a second or before it is neither frozen nor closed.
func (g Group) RunsSince(second reading.Second) bool {
	return slices.ContainsFunc(g.Epochs, func(e epoch.Epoch) bool {
		return !e.Closed && !e.Frozen && !e.Fenced && e.First != 0 && e.First <= second
	})
}
