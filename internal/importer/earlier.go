package importer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
)

// earlier returns the manifests of the queries' bins from one start to another of the same day, by start.
func (im *Importer) earlier(ctx context.Context, starts []int64) (map[int64][]api.Manifest, error) {
	if im.covers() {
		return nil, nil
	}
	const queriesAtOnce = 10_000
	found := map[int64][]api.Manifest{}
	for queries := range slices.Chunk(im.queries, queriesAtOnce) {
		manifests, err := im.cluster.Manifests(ctx, api.ManifestRequest{Queries: namesOf(queries), FromMS: starts[0], ToMS: starts[len(starts)-1] + im.binMS})
		if err != nil {
			return nil, err
		}
		for _, m := range manifests {
			if !slices.ContainsFunc(found[m.StartMS], func(other api.Manifest) bool { return other.Name == m.Name }) {
				found[m.StartMS] = append(found[m.StartMS], m)
			}
		}
	}
	return found, nil
}

// A comparison is what a bin's readings do to the parts that it has from earlier imports.
// A part of which they have every report is replaced. Any other stays, and they add what it lacks.
type comparison struct {
	parts      []fingerprints
	lacked     []fingerprints // of each part
	keep       []int
	repeats    fingerprints // of the readings in the parts that stay
	contradict int          // how many readings of those parts they have with another speed or position
	same       int          // how many were imported before, just as they are
	corrected  int          // and how many replace a different one
}

func (im *Importer) compare(ctx context.Context, own fingerprints, m *api.Manifest) (c comparison, _ error) {
	if m.Name == "" {
		return c, fmt.Errorf("the bin of %s has readings that a program or an earlier version imported, so it is not known which of these it has: "+
			"give --covers with the period of which the files have all the readings", im.show(m.StartMS))
	}
	like := sameReport
	if im.Additional {
		like = samePosition // as in one file, where a vehicle may have several positions at one time
	}
	for i, part := range m.Parts {
		var old fingerprints
		for _, e := range part.Fingerprints {
			data, err := im.cluster.ReadNote(ctx, m.StartMS, e)
			if err != nil {
				return c, err
			}
			old = old.appendFrom(data)
		}
		if checksumOf(old) != part.Checksum {
			return c, fmt.Errorf("the store's fingerprints of the bin of %s are damaged, so it can only be replaced: give --covers", im.show(m.StartMS))
		}
		different := old.without(own, identical)
		lacked := different.without(own.without(old, identical), like)
		c.parts, c.lacked, c.same = append(c.parts, old), append(c.lacked, lacked), c.same+len(old)-len(different)
		if len(lacked) == 0 {
			c.corrected += len(different)
			continue
		}
		c.keep, c.repeats = append(c.keep, i), append(c.repeats, old.without(different, identical)...)
		c.contradict += len(different) - len(lacked)
	}
	slices.Sort(c.repeats)
	if c.contradict > 0 {
		return c, fmt.Errorf("the files give another speed or position to %d imported readings in the bin of %s, but lack others that came with those: "+
			"import the corrected files of that time together, or give --covers with the period of which these have all the readings", c.contradict, im.show(m.StartMS))
	}
	return c, nil
}

// An overlap is how the files compare with one earlier import.
type overlap struct {
	rows          int // of the earlier import
	inSameBins    int
	lacked        int // readings from between the files' first and last
	firstLackedMS int64
}

// checkEarlier refuses files of which it cannot be told what they mean for earlier imports, before anything is stored.
//
// Files that meet another import at its edges, or with a few strays, add to it. But if they are mostly of the same bins and lack some of
// its readings, they may be a correction that has dropped those, or other vehicles.
func (im *Importer) checkEarlier(ctx context.Context, starts []int64) error {
	overlaps := map[uint64]*overlap{}
	for _, ofDay := range byDay(starts) {
		earlier, err := im.earlier(ctx, ofDay)
		for i := 0; err == nil && i < len(ofDay); i++ {
			err = im.addOverlaps(ctx, overlaps, earlier[ofDay[i]])
		}
		if err != nil {
			return err
		}
	}
	for _, o := range overlaps {
		if o.lacked > 0 && 2*o.inSameBins > min(o.rows, im.usable) && !im.Additional {
			return fmt.Errorf("an earlier import of the same time has %d readings that the files lack, the first at %s. "+
				"If the files replace it, give --covers with their period; if they are further readings, give --add", o.lacked, im.show(o.firstLackedMS))
		}
	}
	return nil
}

// addOverlaps takes the manifests of one bin.
func (im *Importer) addOverlaps(ctx context.Context, overlaps map[uint64]*overlap, manifests []api.Manifest) error {
	if len(manifests) == 0 {
		return nil
	}
	start := manifests[0].StartMS
	b := im.load(start)
	counted := map[uint64]bool{} // an import may be in several of them
	for _, m := range manifests {
		if m.Name == "" && b.noRows {
			continue
		}
		c, err := im.compare(ctx, b.fingerprints, &m)
		if err != nil {
			return err
		}
		for i, part := range m.Parts {
			if counted[part.Import] {
				continue
			}
			if counted[part.Import] = true; overlaps[part.Import] == nil {
				overlaps[part.Import] = &overlap{rows: part.ImportRows}
			}
			o := overlaps[part.Import]
			o.inSameBins += min(len(c.parts[i]), len(b.fingerprints))
			for _, f := range c.lacked[i] {
				if at := f.second(start); im.first <= at && at <= im.last {
					if o.lacked++; o.lacked == 1 {
						o.firstLackedMS = at.Millis()
					}
				}
			}
		}
	}
	return nil
}

func (im *Importer) show(ms int64) string {
	return time.UnixMilli(ms).In(im.Zone).Format("2006-01-02 15:04:05 MST")
}
