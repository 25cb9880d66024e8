package archive

import (
	"context"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// tailBins is for how long after its last file a cluster is taken to have saved readings: the bin that was open, and one that was being archived.
const tailBins = 2

// tailRecords is the kind of the records of that time.
const tailRecords = "/tail"

// recordTail records the time after a home's last file as foreign, if the senders were still with the other cluster then.
// It removes the records that an earlier adoption has made of that, among some of the day's.
func (a *adopter) recordTail(ctx context.Context, own *Listing, home city.StationID, end reading.Second, done []file) error {
	tail, err := a.findTail(ctx, own, home, end)
	source := sourceOfRecords(a.Other.Cluster, tailRecords)
	var wanted []string
	for from := tail.From; from < tail.To && err == nil; from = past.HourOf(from) + past.Hour {
		record := file{Extent: past.Extent{Home: home, From: from, To: min(tail.To, past.HourOf(from)+past.Hour)}, stage: published, rank: source << sourceBits}
		record.path = path.Join(a.foreignFolderOf(home, from), record.name())
		if wanted = append(wanted, record.path); !slices.ContainsFunc(done, func(f file) bool { return f.path == record.path }) {
			err = a.write(ctx, record, &past.Block{Extent: record.Extent, Notes: []past.Note{{From: record.From, To: record.To, Fact: lackOf(home, past.AllCells)}}})
		}
	}
	for _, f := range done {
		if err == nil && f.rank>>sourceBits == source && !slices.Contains(wanted, f.path) {
			err = a.Store.Remove(ctx, f.path)
		}
	}
	return err
}

// findTail returns it up to this cluster's first reading of the home. It is empty if that came earlier.
func (a *adopter) findTail(ctx context.Context, own *Listing, home city.StationID, end reading.Second) (none past.Extent, _ error) {
	if end <= a.Before {
		return none, nil
	}
	bin := reading.Second(a.City.HistoryBinS)
	if later, _, err := a.theirFiles.chooseOverDays(ctx, home, end, end+bin); len(later) > 0 || err != nil {
		return none, err
	}
	since := end
	if !past.Has(a.idle, end-1) { // A district may move later than the rest.
		last := past.Extent{Home: home, From: max(a.Before, end-bin, past.HourOf(end-1)), To: end}
		theirs, _, err := a.theirFiles.chooseOverDays(ctx, home, last.From, last.To)
		if err != nil {
			return none, err
		}
		if b, _, err := a.findForeign(ctx, own, last, theirs); err != nil || len(b.Notes) == 0 {
			return none, err
		}
		since = last.From
	}
	tail := past.Extent{Home: home, From: end, To: end + tailBins*bin}
	for from := since; from < tail.To; from = past.HourOf(from) + past.Hour {
		hour := past.Extent{Home: home, From: from, To: min(tail.To, past.HourOf(from)+past.Hour)}
		ours, _, err := own.chooseOverDays(ctx, home, hour.From, hour.To)
		if err != nil {
			return none, err
		}
		busy, _, err := a.busyCells(ctx, hour, ours)
		if err != nil {
			return none, err
		}
		for cell := range busy {
			for second := hour.From; second < min(hour.To, tail.To); second++ {
				if busy.has(cell, second) {
					tail.To = second
				}
			}
		}
	}
	return tail, nil
}
