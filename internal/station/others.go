package station

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/router"
)

// Another group may already have a delayed reading: the group that borrowed its slot in its own second, or a former home of its cell.
// The home asks each such group through its router, and a former home in turn asks its own borrower. A group answers only from sealed
// seconds, once it will get no further second that could take the reading, so its answer never changes.

// asking is what other groups have said about a batch.
type asking struct {
	elsewhere []reading.Status // by reading: undecided until all have answered, and ownership.NotTaken if none has it; nil if none was asked
	askedFor  reading.Second   // the second of arrival when they were first asked
}

// An other is another group that may have a reading. through is the last second in which it may have saved the reading as delayed, or 0.
type other struct {
	group   city.GroupID
	through reading.Second
	since   reading.Second // the shard's move away from that group was not before this second
}

// questions collects what to ask other groups about one batch.
type questions struct {
	*judge
	batch   *delayedBatch
	byOther map[other]*question
	scratch []other
}

// A question is some of a batch's readings, and their positions in it.
type question struct {
	readings  []router.Asked
	positions []int
}

func (j *judge) newQuestions(q *delayedBatch) questions { return questions{judge: j, batch: q} }

// lastMove returns the second from which the group is known to have been the only home of all the shards that it has in the given
// second. It is 0 if none of them has come from another group.
func (g *group) lastMove(in *ledger.Second) (end reading.Second) {
	for _, shard := range in.Shards() {
		for _, m := range g.station.view.Homes[shard].Moves {
			if m.From != g.id {
				end = max(end, cmp.Or(m.Released, ownership.Forever))
			}
		}
	}
	return end
}

// mayNeed reports whether another group may have saved a reading of a second, through a loan or as an earlier home.
func (qs *questions) mayNeed(own *ownSecond) bool {
	return own.at < qs.movedBefore || len(own.lent) > 0
}

// othersWith returns the other groups that may have saved a reading. The slice is valid until the next call.
func (qs *questions) othersWith(r packed.Record, own *ownSecond) []other {
	v, others := qs.station.view, qs.scratch[:0]
	cell := r.Cell(&v.City.Grid, qs.batch.Block())
	i, _ := slices.BinarySearchFunc(own.lent, cell, func(t frame.Transfer, cell grid.Cell) int { return cmp.Compare(t.Cell, cell) })
	for ; i < len(own.lent) && own.lent[i].Cell == cell; i++ {
		if own.lent[i].Slots&reading.SlotOf(r.Vehicle) != 0 {
			others = append(others, other{group: own.lent[i].To})
		}
	}
	if own.at < qs.movedBefore {
		for _, m := range v.Homes[v.City.Shard(cell)].Moves {
			// The group is the home in the second of arrival, so any other had given the shard up by then.
			if end := min(cmp.Or(m.Released, ownership.Forever), qs.arrival.At); m.From != qs.id && own.at < end {
				others = append(others, other{m.From, end - 1, m.Earliest})
			}
		}
	}
	qs.scratch = others
	return others
}

// add puts a batch's i'th reading in the question for each group that may have it, unless they have all answered already.
func (qs *questions) add(i int, r packed.Record, own *ownSecond) {
	if q := qs.batch; q.elsewhere != nil && q.elsewhere[i] != undecided {
		return
	}
	for _, o := range qs.othersWith(r, own) {
		if qs.byOther[o] == nil {
			if qs.byOther == nil {
				qs.byOther = map[other]*question{}
			}
			qs.byOther[o] = new(question)
		}
		to := qs.byOther[o]
		to.readings, to.positions = append(to.readings, router.Asked{Second: own.at, Record: r}), append(to.positions, i)
	}
}

// send asks the other groups. The batch is busy until all have answered, and then gets their combined answers.
func (qs *questions) send() {
	if len(qs.byOther) == 0 {
		return
	}
	g, q, awaited := qs.group, qs.batch, len(qs.byOther)
	q.busy++
	if q.elsewhere == nil {
		q.elsewhere = slices.Repeat([]reading.Status{undecided}, q.Len())
		if qs.arrival != nil {
			q.askedFor = qs.arrival.At
		}
	}
	answers := slices.Clone(q.elsewhere)
	for _, o := range slices.SortedFunc(maps.Keys(qs.byOther), func(a, b other) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.through, b.through), cmp.Compare(a.since, b.since))
	}) {
		asked := qs.byOther[o]
		g.station.router.Ask(qs.now, o.group, o.through, q.Block(), asked.readings, func(statuses []reading.Status) {
			for k, i := range asked.positions {
				answers[i] = weightier(answers[i], statuses[k])
			}
			awaited--
			if awaited == 0 {
				q.elsewhere = answers
				g.noteAnswered(q)
			}
		})
	}
}

// weightier combines two groups' answers about one reading, and returns the one that decides. Saved outweighs all others, and
// "not taken" none. a may be undecided.
func weightier(a, b reading.Status) reading.Status {
	order := []reading.Status{ownership.NotTaken, ownership.MayBeLost, reading.Expired, reading.Late, reading.Unknown, reading.Saved}
	if !slices.Contains(order, b.Plain()) {
		b = reading.Unknown
	}
	if slices.Index(order, a.Plain()) < slices.Index(order, b.Plain()) {
		return b
	}
	return a
}

// answer returns what the others have said about a batch's i'th reading, which is ownership.NotTaken if there are none.
func (qs *questions) answer(i int, r packed.Record, own *ownSecond) reading.Status {
	q, others := qs.batch, qs.othersWith(r, own)
	switch {
	case len(others) == 0:
		return ownership.NotTaken
	case q.elsewhere == nil:
		return undecided
	case slices.ContainsFunc(others, func(o other) bool { return o.since > q.askedFor }): // The shard has been with another group since the question was asked, so the answer is out of date.
		return reading.Unknown
	}
	return q.elsewhere[i]
}
