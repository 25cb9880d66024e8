package view

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Kept returns the seconds of arrival that can still be counted from the stations, given the newest. The spans are in order, and do not touch.
//
// The last span is the retention. The others lie around the start of an outage that has outlasted the retention: frames do not age while
// their stations are stopped, and late readings may still have come for them.
func (v *View) Kept(newest reading.Second) []SecondRange {
	times, bin := v.City.Schedule, reading.Second(v.City.HistoryBinS)
	retained := times.Retained(newest)
	spans := []SecondRange{{From: retained, Through: newest}}
	for _, g := range v.Groups {
		for outage := range g.Frameless {
			if outage.From < retained && retained <= outage.Through {
				last := times.ArrivalsEnd(outage.From/bin*bin+bin, bin) - 1 // of the bin in which the outage began
				spans = append(spans, SecondRange{From: retained - (outage.Through - outage.From), Through: min(last, retained)})
			}
		}
	}
	slices.SortFunc(spans, func(a, b SecondRange) int { return cmp.Compare(a.From, b.From) })
	kept := spans[:1]
	for _, s := range spans[1:] {
		if last := &kept[len(kept)-1]; s.From <= last.Through+1 {
			last.Through = max(last.Through, s.Through)
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}
