package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history"
)

// This file decides what the files mean for earlier imports of the same bins, by comparing fingerprints. To keep a part that the files
// correct would count its readings twice, and to replace a part that they only overlap would lose readings. So checkEarlier first looks at
// all bins, and refuses files whose meaning is unclear. Then compare decides for each part as its bin is sent.

// queriesAtOnce is how many one request for manifests may name.
const queriesAtOnce = 10_000

// earlier returns the distinct manifests of the target's bins, by start, from the first of starts through the last. The starts must be of
// one day. It returns none under Cover, when all earlier imports are replaced.
func (t *target) earlier(ctx context.Context, starts []int64) (map[int64][]api.Manifest, error) {
	if t.covers() {
		return nil, nil
	}
	found := map[int64][]api.Manifest{}
	for queries := range slices.Chunk(t.names, queriesAtOnce) {
		manifests, err := t.cluster.Manifests(ctx, api.ManifestRequest{Queries: queries, FromMS: starts[0], ToMS: starts[len(starts)-1] + t.binMS})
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

// earlierOfBoth returns the manifests of earlier imports, both for this target and for the other target, if there is one.
func (t *target) earlierOfBoth(ctx context.Context, starts []int64) (own, beside map[int64][]api.Manifest, err error) {
	if own, err = t.earlier(ctx, starts); err == nil && t.other != nil {
		beside, err = t.other.earlier(ctx, starts)
	}
	return own, beside, err
}

// remade reports whether a bin was made from the archive's imports, and can be made from them again.
func remade(m *api.Manifest, archived map[int64][]api.Manifest) bool {
	return m.Name == history.FromArchive && len(archived[m.StartMS]) > 0
}

// A comparison is what the files' readings of a bin do to the parts that the bin has from earlier imports. A part is replaced if the files
// have every one of its reports. Any other part stays, and the files add only the readings that it lacks.
type comparison struct {
	parts      []fingerprints // of each part, all that it has
	lacked     []fingerprints // of each part, those that the files lack
	contradict []int          // of each part that stays, how many of its readings the files have with other values
	keep       []int          // the indexes of the parts that stay
	repeats    fingerprints   // of the readings in the parts that stay
	unread     fingerprints   // a made-up one for each part that stays, and has only unreadable rows
	same       int            // how many of the files' readings were imported before, just as they are
	corrected  int            // and how many replace a different one
}

// compare is match, but refuses readings that contradict a part that stays.
func (t *target) compare(ctx context.Context, b *bin, m *api.Manifest) (comparison, error) {
	c, err := t.match(ctx, b, m)
	for _, readings := range c.contradict {
		err = cmp.Or(err, t.contradiction(readings, m.StartMS))
	}
	return c, err
}

// contradiction returns the error for readings that differ from those of a part that stays, or nil if there are none. Such readings can
// neither be added, which would count them twice, nor replace the part, which has others too.
func (t *target) contradiction(readings int, startMS int64) error {
	if readings == 0 {
		return nil
	}
	return fmt.Errorf("the files give another speed, position, heading, class or tag to %d imported readings in the bin of %s, but lack others that came with those: "+
		"import the corrected files of that time together, or give --covers with the period of which these have all the readings", readings, t.show(startMS))
}

// match compares the files' readings of a bin with each part of one of the bin's manifests. It fails if the manifest does not say which
// readings the bin has.
func (t *target) match(ctx context.Context, b *bin, m *api.Manifest) (c comparison, _ error) {
	if m.Name == history.FromArchive {
		return c, fmt.Errorf("a query has its bin of %s from the archive, so it can be added to only if that was imported, and these readings go there too: "+
			"give --archive, or choose other queries with -q", t.show(m.StartMS))
	} else if m.Name == "" {
		return c, fmt.Errorf("the bin of %s has readings from a program or an earlier version, so it is not known which of these it has: "+
			"give --covers with the period of which the files have all the readings", t.show(m.StartMS))
	}
	own, like := b.fingerprints, sameReport
	if t.Additional {
		like = samePosition // as in one file, where a vehicle may have several positions at one time
	}
	for i, part := range m.Parts {
		stored, err := t.read(ctx, m.StartMS, part.Fingerprints)
		if err != nil {
			return c, err
		}
		traits, err := t.read(ctx, m.StartMS, part.Traits)
		if err != nil && client.StatusOf(err) != http.StatusNotFound { // A compactor of 0.10.0 removes a note that has only traits.
			return c, err
		}
		if xxhash.Sum64(stored) != part.Checksum {
			return c, fmt.Errorf("the store's fingerprints of the bin of %s are damaged, so it can only be replaced: give --covers", t.show(m.StartMS))
		}
		old := fingerprintsIn(stored)
		different := old.without(own, identical)
		lacked := different.without(own.without(old, identical), like)
		kin, relabelled := t.kinships[part.Import], withOtherTraits(old, traits, b)
		if kin == namesakes {
			different, lacked, relabelled = old, old, 0
		}
		c.parts, c.lacked, c.contradict = append(c.parts, old), append(c.lacked, lacked), append(c.contradict, 0)
		// A part whose rows were all unreadable has no fingerprints, so only the rest of its import shows which vehicles it is from.
		anothers := len(old) == 0 && kin != sameVehicles && (part.Unreadable == nil || *part.Unreadable > 0)
		// Additional files that have a part's readings, but not its unreadable rows, may be only some of the files that the part came from. They count as the
		// same files, mended, if they correct the part, or if they have a reading for each unreadable row and otherwise match its import.
		mended := len(different) > 0 || !t.unlike[part.Import] && len(own)+b.unreadableRows() == len(old)+unreadableRows(m, i)
		lacksUnreadable := t.Additional && !mended && (len(old) > 0 || len(own) == 0) && b.unreadableRows() < unreadableRows(m, i)
		if t.Additional && part.UnreadSum != 0 { // Only parts that earlier releases stored need the guesses above.
			anothers, lacksUnreadable = false, !b.accountsFor(part.UnreadSum, old)
		}
		c.same += len(old) - len(different) - relabelled
		if len(lacked) == 0 && !anothers && !lacksUnreadable {
			c.corrected += len(different) + relabelled
			continue
		}
		c.keep, c.repeats = append(c.keep, i), append(c.repeats, old.without(different, identical)...)
		c.contradict[i] = len(different) - len(lacked) + relabelled
		if len(old) == 0 && unreadableRows(m, i) > 0 {
			c.unread = append(c.unread, fingerprint(part.Import))
		}
	}
	slices.Sort(c.repeats)
	return c, nil
}

func (t *target) read(ctx context.Context, dayMS int64, extents []api.Extent) (all []byte, _ error) {
	for _, e := range extents {
		data, err := t.cluster.ReadNote(ctx, dayMS, e)
		if err != nil {
			return nil, err
		}
		all = append(all, data...)
	}
	return all, nil
}

// unreadableRows returns how many unreadable rows part i of a manifest had, at least. If the part does not state that, it is taken to have
// had one if it is the only part and has no fingerprints. Beside other parts, it may instead have had nothing but repeats of them.
func unreadableRows(m *api.Manifest, i int) int {
	if part := &m.Parts[i]; part.Unreadable != nil {
		return int(*part.Unreadable)
	} else if len(m.Parts) == 1 && len(part.Fingerprints) == 0 {
		return 1
	}
	return 0
}

// A kinship is what the reports that the files share with an earlier import say of their vehicles.
type kinship int

const (
	strangers    kinship = iota // they share no more than chance explains
	sameVehicles                // more are at the same position than chance explains
	namesakes                   // the same ids are elsewhere at the same times: another fleet, or else every position has been corrected
)

// An overlap is how the files compare with one earlier import.
type overlap struct {
	rows          int // of the earlier import
	inSameBins    int // summed over the bins: the lesser of its readings and the files'
	lacked        int // its readings that the files lack, from between the files' first and last
	firstLackedMS int64
	overUnread    int  // readings of the files in bins where it had only unreadable rows
	unreadBins    int  // the number of such bins, unless the import's rows are known to be far fewer
	unlike        bool // in some bin the files lack its readings, or have more than it had rows

	shared, inPlace int     // reports that both have; and how many of them have the same hash of the position
	sharedByChance  float64 // how many shared reports are to be expected by chance, from other vehicles
	contradiction   error   // one example of a contradiction
}

// kinship tells true matches from collisions of the fingerprints' short hashes. A count is put down to chance if it is within about six
// standard deviations of the number of collisions to be expected.
func (o *overlap) kinship() kinship {
	byChance := float64(o.shared) / (1 << (sameReport - samePosition))
	switch {
	case float64(o.shared) <= o.sharedByChance+6*math.Sqrt(o.sharedByChance):
		return strangers
	case 2*o.inPlace < o.shared && float64(o.inPlace) <= byChance+6*math.Sqrt(byChance)+3:
		return namesakes
	}
	return sameVehicles
}

// judge returns an error if the files might either replace an earlier import or add to it, and the user has not said which, or if they
// contradict it.
func (t *target) judge(o *overlap) error {
	const choice = "If the files replace it, give --covers with their period; if they are further readings, give --add"
	switch kin := o.kinship(); {
	case kin == namesakes && !t.Additional:
		return fmt.Errorf("an earlier import has %d readings of the same vehicles and times at other positions, so it may be another fleet's. %s", o.shared-o.inPlace, choice)
	case kin != namesakes && o.contradiction != nil:
		return o.contradiction
	case t.Additional:
	case o.lacked > 0 && 2*o.inSameBins > min(o.rows, t.usable):
		return fmt.Errorf("an earlier import of the same time has %d readings that the files lack, the first at %s. %s", o.lacked, t.show(o.firstLackedMS), choice)
	case kin == strangers && (2*o.overUnread > t.usable || o.unreadBins > 2): // One at each edge is no sign of a correction.
		return fmt.Errorf("an earlier import had only unreadable rows of this time. %s", choice)
	}
	return nil
}

// checkEarlier refuses the files, before anything is stored, if it is unclear what they mean for earlier imports.
//
// Files that meet an earlier import only at its edges, or with a few strays, add to it. But files that cover mostly the same bins and lack some of
// the import's readings are ambiguous: they may be a correction that has dropped those readings, or may be of other vehicles.
func (t *target) checkEarlier(ctx context.Context, starts []int64) error {
	overlaps := map[uint64]*overlap{}
	days, ctx := errgroup.WithContext(ctx)
	days.SetLimit(requestsAtOnce)
	for _, ofDay := range byDay(starts) {
		days.Go(func() error {
			earlier, beside, err := t.earlierOfBoth(ctx, ofDay)
			for i := 0; err == nil && i < len(ofDay); i++ {
				err = t.addOverlaps(ctx, overlaps, slices.DeleteFunc(earlier[ofDay[i]], func(m api.Manifest) bool { return remade(&m, beside) }))
			}
			return err
		})
	}
	if err := days.Wait(); err != nil {
		return err
	}
	for id, o := range overlaps {
		if err := t.judge(o); err != nil {
			return err
		}
		t.kinships[id] = cmp.Or(t.kinships[id], o.kinship())
		t.unlike[id] = t.unlike[id] || o.unlike
	}
	t.kinships[t.id] = sameVehicles // A batch may be sent again.
	return nil
}

// addOverlaps compares the files with the manifests of one bin, and adds the findings to overlaps, which is by the earlier import's id.
func (t *target) addOverlaps(ctx context.Context, overlaps map[uint64]*overlap, manifests []api.Manifest) error {
	if len(manifests) == 0 {
		return nil
	}
	start := manifests[0].StartMS
	b, err := t.load(start)
	if err != nil {
		return err
	}
	counted := map[uint64]bool{} // an import may be in several of them
	for _, m := range manifests {
		if m.Parts == nil && b.noRows {
			continue
		}
		c, err := t.match(ctx, b, &m)
		if err != nil {
			return err
		}
		t.mu.Lock()
		for i, part := range m.Parts {
			if counted[part.Import] {
				continue
			}
			counted[part.Import] = true
			if overlaps[part.Import] == nil {
				overlaps[part.Import] = &overlap{rows: part.ImportRows, firstLackedMS: math.MaxInt64}
			}
			o, old := overlaps[part.Import], c.parts[i]
			o.inSameBins += min(len(old), len(b.fingerprints))
			if len(old) == 0 && len(b.fingerprints) > 0 && unreadableRows(&m, i) > 0 {
				o.overUnread += len(b.fingerprints)
				if part.Unreadable == nil || 2*unreadableRows(&m, i) >= len(b.fingerprints) {
					o.unreadBins++
				}
			}
			o.unlike = o.unlike || len(c.lacked[i]) > 0 || len(b.fingerprints) > len(old)+unreadableRows(&m, i)
			o.shared += len(old) - len(old.without(b.fingerprints, sameReport))
			o.sharedByChance += float64(len(old)*len(b.fingerprints)) / float64(t.binMS/1000<<(sameSecond-sameReport))
			o.inPlace += len(old) - len(old.without(b.fingerprints, samePosition))
			o.contradiction = cmp.Or(o.contradiction, t.contradiction(c.contradict[i], start))
			for _, f := range c.lacked[i] {
				if at := f.second(start); t.first <= at && at <= t.last {
					o.lacked, o.firstLackedMS = o.lacked+1, min(o.firstLackedMS, at.Millis())
				}
			}
		}
		t.mu.Unlock()
	}
	return nil
}

func (im *Importer) show(ms int64) string {
	return time.UnixMilli(ms).In(im.Zone).Format("2006-01-02 15:04:05 MST")
}
