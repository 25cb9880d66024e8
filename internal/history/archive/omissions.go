package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// countOmissions counts the readings that an adoption has not taken of a home's files, which are given best first.
// It passes over those of some origins, which are this cluster's own.
func (a *adopter) countOmissions(ctx context.Context, files, own []file, origins []origin, overlap []past.Extent, all *api.Omissions) (err error) {
	var seen []past.Extent
	for _, f := range files {
		returned, mixed := returnedIn(f, origins)
		count := func(reason string, extents, adopted []past.Extent) {
			for _, e := range extents {
				n, failure := a.countReadings(ctx, f, e, adopted, mixed)
				if errors.Is(failure, errDamaged) {
					all.Add(omissionOfDamage(e))
				} else if err = cmp.Or(err, failure); n > 0 {
					all.Add(api.Omission{Reason: reason, Span: spanOf(e), Readings: n})
				}
			}
		}
		unseen := past.Without([]past.Extent{f.Extent}, slices.Concat(seen, returned)) // A piece may be in its hour's file too.
		unmasked := past.Without(unseen, a.masked)
		seen = append(seen, f.Extent)
		count(api.OmittedMasked, past.Without(unseen, unmasked), nil)
		count(api.OmittedOverlap, past.Without(unmasked, []past.Extent{{To: a.Before}}), overlap)
		count(api.OmittedImported, a.keptOutByImports(f, unmasked, own), nil)
	}
	return err
}

// keptOutByImports returns those of some seconds that the other has recorded in a file, and this cluster has imported.
// A rank does not tell that alone, since 0.8.0 gave none to its imports.
func (a *adopter) keptOutByImports(f file, seconds []past.Extent, own []file) []past.Extent {
	var ours, theirs []past.Extent
	for _, o := range overlapping(f.Extent, own) {
		if o.rank > overIdle {
			ours = append(ours, o.Extent)
		}
	}
	if len(ours) == 0 || f.rank > overIdle {
		return nil
	}
	for start := range a.imported {
		theirs = append(theirs, past.Extent{From: start, To: start + reading.Second(a.City.HistoryBinS)})
	}
	return past.Without(seconds, append(theirs, past.Without(seconds, ours)...))
}

func spanOf(e past.Extent) api.Span { return api.Span{FromMS: e.From.Millis(), ToMS: e.To.Millis()} }

func omissionOfDamage(e past.Extent) api.Omission {
	return api.Omission{Reason: api.OmittedDamaged, Span: spanOf(e), Files: 1}
}

// countReadings counts those of a file that were due in an extent, and are not in the files of an adopted overlap,
// nor this cluster's own, which have returned.
func (a *adopter) countReadings(ctx context.Context, f file, e past.Extent, overlap []past.Extent, returned []origin) (n int, _ error) {
	x, _, err := a.readIndex(ctx, f, usualTail)
	if err != nil {
		return 0, err
	}
	switch seconds := []past.Extent{{From: e.From - x.longestDelay(), To: e.To}}; {
	case len(past.Without(seconds, overlap)) == 0:
	case len(past.Common(seconds, overlap)) == 0 && len(returned) == 0 && e == f.Extent:
		for _, g := range x.Groups {
			n += g.Rows
		}
	default:
		err = a.read(ctx, f, &Want{Extent: e}, func(b *past.Block) {
			for _, c := range b.Cells {
				for second, r := range e.Seconds(c) {
					if slices.ContainsFunc(returned, func(o origin) bool { return o.has(second, second+reading.Second(r.Delay)) }) {
						continue
					}
					if !past.Has(overlap, second) && (second >= a.Before || !past.Has(overlap, second+reading.Second(r.Delay))) {
						n++
					}
				}
			}
		})
	}
	return n, err
}
