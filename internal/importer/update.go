package importer

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

// A part is what some of a bin's readings give to each query.
type part struct {
	api.Part
	fingerprints, traits, rows []byte
	unmatched                  int
	counts                     []history.Bin
	fragment                   bool
}

// An update is the plan for importing one bin into a target. own is the part made of all the files' readings of the bin. merges has an
// entry for each earlier manifest of the bin, which says what to store where that manifest applies.
type update struct {
	*bin
	own             *part
	fromArchive     bool // own also counts what the archive has of other imports
	merges          []merge
	same, corrected int
}

// A merge says how a bin of the files joins an earlier import's bin, whose manifest it names.
type merge struct {
	manifest string
	keep     []int
	added    *part // nil if nothing is kept
	fragment bool
	others   fingerprints // the readings of the kept parts that the files lack
}

func (t *target) newPart(b *bin, matcher *roads.Network) *part {
	p := &part{fingerprints: b.fingerprints.bytes(), traits: b.traits}
	p.Part = api.Part{Import: t.id, ImportRows: t.usable, Checksum: xxhash.Sum64(p.fingerprints), Unreadable: new(uint32(b.unreadableRows())), UnreadSum: b.unreadSum}
	if t.onNetwork != nil {
		p.counts = make([]history.Bin, 1)
		p.rows, p.counts[0], p.unmatched = t.onNetwork(b, matcher)
	} else {
		p.counts = t.count(b)
		if t.rows != nil {
			p.rows = t.rows(b)
		}
	}
	if p.rows != nil {
		p.RowsChecksum = xxhash.Sum64(p.rows)
	}
	return p
}

// newUpdate plans one bin's import, given the earlier manifests of this target and of the other target.
//
// A query may have missed an import that another query or the archive has had. Its bin is then made from the archive's rows, or else is a fragment.
// A network's is always a fragment then, since its files are made from its own parts.
func (t *target) newUpdate(ctx context.Context, b *bin, earlier, beside map[int64][]api.Manifest) (u update, _ error) {
	u.bin = b
	var others []fingerprints // of each manifest: its readings that the files lack
	for _, m := range earlier[b.start] {
		if remade(&m, beside) || m.Parts == nil && b.noRows {
			u.merges = append(u.merges, merge{manifest: m.Name})
			continue
		}
		c, err := t.compare(ctx, b, &m)
		if err != nil {
			return u, err
		}
		merged := merge{manifest: m.Name, keep: c.keep, others: c.others()}
		if len(c.keep) > 0 && !b.noRows {
			matcher, err := t.matcherFor(ctx, &m, c.keep)
			if err != nil {
				return u, err
			}
			merged.added = t.newPart(b.without(c.repeats), matcher)
		}
		u.merges, others = append(u.merges, merged), append(others, merged.others)
		if c.same+c.corrected > u.same+u.corrected {
			u.same, u.corrected = c.same, c.corrected
		}
	}
	for _, m := range beside[b.start] {
		if !slices.ContainsFunc(m.Parts, func(p api.Part) bool { return p.Import != t.id }) {
			continue
		}
		c, err := t.other.compare(ctx, b, &m)
		others = append(others, c.others())
		if err == nil && t.other.rows != nil && t.count != nil && len(c.keep) > 0 && !b.noRows {
			err = t.countArchived(ctx, &u, &m, &c)
		}
		if err != nil {
			return u, err
		}
	}
	lacksAny := func(has fingerprints) bool {
		return t.stray(b.start) || slices.ContainsFunc(others, func(list fingerprints) bool { return len(list.without(has, samePosition)) > 0 })
	}
	if u.fromArchive {
		u.own.fragment = lacksAny(others[len(others)-1])
	} else {
		matcher, err := t.matcherFor(ctx, nil, nil)
		if err != nil {
			return u, err
		}
		u.own = t.newPart(b, matcher)
		u.own.fragment = lacksAny(nil)
	}
	for i := range u.merges {
		u.merges[i].fragment = lacksAny(u.merges[i].others)
	}
	return u, nil
}

// others returns what the earlier parts have and the files lack, with the made-up fingerprints of parts that had only unreadable rows.
func (c *comparison) others() fingerprints {
	return slices.Sorted(slices.Values(append(slices.Concat(c.lacked...), c.unread...)))
}

// countArchived makes the update's own part from all that the archive's bin will have: the files' readings, and the rows of the archive's
// parts that stay. So a query that missed an earlier import gets those readings too.
func (t *target) countArchived(ctx context.Context, u *update, m *api.Manifest, c *comparison) (err error) {
	all, unreadable := u.without(c.repeats), 0
	for _, i := range c.keep {
		unreadable += unreadableRows(m, i)
		if all.readings, err = archive.ReadRows(ctx, t.other.cluster, t.city, all.readings, &m.Parts[i], reading.SecondOf(u.start)); err != nil {
			return err
		}
	}
	all.observed *= shareOf(len(all.readings), len(all.readings)+unreadable) // The archive does not know where they were.
	u.own, u.fromArchive = &part{counts: t.count(all)}, true
	return nil
}

func (u *update) parts() []*part {
	parts := []*part{u.own}
	for _, m := range u.merges {
		if m.added != nil {
			parts = append(parts, m.added)
		}
	}
	return parts
}
