package querylog

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/etcd"
)

// This file compacts the log. A query's entry is dead once a later entry has its id, and may then be removed at any time. A
// tombstone is needed for longer: by nodes that are behind, and for as long as the entry that it overrides is stored, which would
// otherwise come back to life. So the horizon passes a revision only when every query that had died by then is gone from the
// store. A node that is behind the horizon gets a full view.

const (
	// KeptTombstones is the least number of tombstones that are kept. A large log keeps one for every queriesPerTombstone
	// queries, since moving the horizon may rewrite the whole log.
	KeptTombstones      = 4096
	queriesPerTombstone = 8

	// A run of this many neighbouring segments is joined, if they fit in one segment.
	fragments = 16
	// cleanedBytes bounds what one commit rewrites.
	cleanedBytes = 4 << 20
)

// A rewrite puts one segment in the place of some neighbours, without their dead entries.
type rewrite struct {
	old []*segment
	new *segment // nil if all their entries are dead
}

// Clean adds some of the compaction that is due to the batch. It rewrites segments that are mostly dead, are very small, or hold
// back the horizon. Once none holds it back, the horizon moves.
func (b *Batch) Clean() {
	l := b.log
	if len(l.leftOver.unsaved) > 0 { // This commit writes those segments, and may write a row only once.
		return
	}
	l.planPurge()
	budget, purged := cleanedBytes, true
	for rest := l.segments; len(rest) > 0; {
		n, live, dead, purge := 0, 0, 0, false
		for ; n < len(rest) && (n == 0 || live+rest[n].liveBytes <= segmentBytes); n++ {
			s := rest[n]
			live, dead, purge = live+s.liveBytes, dead+s.deadBytes, purge || s.firstDeath != 0 && s.firstDeath <= l.purging
		}
		if budget > 0 && (purge || dead > live || n >= fragments) {
			b.rewrites = append(b.rewrites, rewrite{old: slices.Clone(rest[:n])})
			budget -= live
		}
		rest, purged = rest[n:], purged && !purge
	}
	if purged {
		b.Horizon = max(b.Horizon, l.purging)
	}
}

// planPurge chooses the next horizon, once there are too many tombstones.
func (l *Log) planPurge() {
	kept := max(KeptTombstones, l.usage.Queries/queriesPerTombstone)
	if l.purging > l.horizon || l.tombstones < kept*3/2 {
		return
	}
	excess := l.tombstones - kept
	for p := range l.liveTombstones {
		l.purging, excess = p.entry().revision, excess-1
		if excess == 0 {
			return
		}
	}
}

func (l *Log) liveTombstones(yield func(place) bool) {
	for _, s := range l.segments {
		for i := range s.entries {
			if e := &s.entries[i]; e.tombstone && e.died == 0 && !yield(place{s, i}) {
				return
			}
		}
	}
}

func (l *Log) moveHorizon(to int64) {
	if to == l.horizon {
		return
	}
	l.horizon = to
	for p := range l.liveTombstones {
		if p.entry().revision > to {
			return
		}
		l.expire(p, p.peek().ID)
	}
}

func (l *Log) expire(tombstone place, id string) {
	tombstone.segment.kill(tombstone.entry(), l.horizon)
	l.tombstones--
	if l.newest[id] == tombstone {
		delete(l.newest, id)
	}
}

// rows writes the new segment over the first old segment, and deletes the rest. The new segment says
// how far it reaches, so old segments that survive a partial commit are ignored.
func (r *rewrite) rows() (rows []etcd.Row) {
	var live []Change
	for _, s := range r.old {
		rows = append(rows, etcd.Row{Key: s.key()})
		if s.liveBytes == 0 {
			continue
		}
		for i, q := range must(s.page.Unpack()) {
			if e := &s.entries[i]; e.died == 0 {
				live = append(live, Change{e.revision, q})
			}
		}
	}
	if len(live) > 0 {
		r.new = pack(r.old[0].first, r.old[len(r.old)-1].through, live)
		rows[0] = r.new.row()
	}
	return rows
}

// replace puts a committed rewrite's segment in the place of the old ones, and updates the index.
func (l *Log) replace(r rewrite) {
	for _, s := range r.old {
		for i := range s.entries {
			l.wholeFrom = max(l.wholeFrom, s.entries[i].died)
		}
	}
	from, _ := slices.BinarySearchFunc(l.segments, r.old[0], func(a, b *segment) int { return cmp.Compare(a.first, b.first) })
	to := from + len(r.old)
	if s := r.new; s != nil {
		for i, q := range s.summaries {
			// If the id has been used again, this entry is its old tombstone, and the index must keep the later entry.
			if at := l.newest[q.id].segment.first; s.first <= at && at <= s.through {
				l.newest[q.id] = place{s, i}
			}
		}
		l.segments[from], s.summaries = s, nil
		from++
	}
	l.segments = slices.Delete(l.segments, from, to)
}
