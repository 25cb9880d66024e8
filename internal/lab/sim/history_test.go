package sim_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/lab/mutants"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	binS = reading.Second(5)
	// binLimit is how long after its end, or that of an outage, a bin may be missing.
	binLimit = 30 * s
)

func TestHistoryHoldsThroughAnyFaults(t *testing.T) {
	checkSomeSeeds(t, 2, 100, (*cluster).runWithHistory, []string{
		"steps of history", "steps of history not fully observed", "remakes between territories", "queries changed", "stores failed", "stores lost", "compactions",
		"bins of deleted queries", "rows released", "works of compactors", "delayed readings saved",
	})
}

var historyBugs = []mutants.Bug{
	bug("a-bin-lacks-a-second", "merger/query", "func (q *State) takePanesUpTo(end, giveUp reading.Second) {",
		"if b := &q.bins; b.next < end && giveUp == LastSecond && q.Lacks(b.next) && (b.next+1)%b.length != 0 { b.next++ }"),
	bug("a-remake-takes-an-incomplete-bin", "history", "sum := t.Sum(query, row)", "sum.Stations = nil"),
	bug("a-bin-spends-its-bound-twice", "merger/query", "func (q *State) addDelayed(bin *Bin) {", "bin.Bound += q.PaneEpsilon"),
	bug("a-bin-is-called-observed", "merger/query", "func (q *State) addDelayed(bin *Bin) {", "bin.Parts[0].Facts.Unobserved = 0"),
	bug("a-bin-lacks-its-additions", "merger/query", "b.delayed = slices.Delete(b.delayed, 0, n)", "bin.Parts = bin.Parts[:1]"),
	bug("a-remake-lacks-the-delayed-readings", "merger/source", "n.home = f", "if n.job.Book != nil { return }"),
	bug("a-missed-bin-is-not-remade", "merger/recorder", "func (r *Recorder) isLive(q *query.State) bool {", "return false"),
	bug("a-lost-store-is-not-noticed", "merger/recorder", "to: to, city: r.View.City}", "c.from = max(c.from, r.checkFrom)"),
	bug("a-remake-reads-only-its-own-territory", "merger/recorder", "for _, home := range m.binner.Homes() {",
		"if l := r.View.Layouts[r.Layout]; r.retired || !slices.Contains(l.Territories[r.Territory].Homes, home) { continue }"),
	bug("a-change-starts-a-new-history", "merger/query", "func (q *State) beginBins() {", "q.Changed = nil"),
	bug("a-deleted-query-loses-its-row", "model/view", "func (v *View) AwaitsBins(d Deleted) bool {", "return false"),
	bug("a-bin-comes-without-its-definition", "history", "func (h *History) Define(ctx context.Context, queries []*view.Query) error {", "return nil"),
	{Name: "each-copy-of-a-bin-counts", Edits: []mutants.Edit{
		{Package: "internal/history", After: "c := open[0]", Code: "last = key{}"},
		{Package: "internal/history", After: "files, want, true, func(b *Bin) error {", Code: "done = key{}"},
	}},
}

// keptHistory is the store of a cluster that has one.
type keptHistory struct {
	files       *memfiles.Store
	failing     bool
	storeQuiet  bool           // no more faults strike it
	storeLostAt reading.Second // when it last lost every file
	binsFail    bool           // it takes no files of bins
	readOnlyAt  *machine       // a gateway that cannot write to it

	inCompactor bool     // one is calling it, perhaps from several goroutines
	stopWorks   []func() // of the compactors, at the end of the run
}

// runWithHistory is runSeed with short bins, in a store that has faults of its own, while queries are changed. Most seeds have late senders.
func (c *cluster) runWithHistory() {
	c.useStore()
	if c.seed%3 != 1 {
		c.raiseLate(c.drawLate(), 3*s)
	}
	c.Every(3*s, c.disturbHistory)
	c.runSeed()
}

func (c *cluster) useStore() {
	c.city.HistoryBinS = int(binS)
	c.files = &memfiles.Store{Before: func(call, name string) error {
		if _, end := history.SecondsOfFile(name); c.binsFail && call == "write" && end != 0 || c.failing && (call == "write" || c.callFails(name)) {
			return errors.New("the store fails")
		}
		return nil
	}}
}

// callFails decides for a call to a failing store. A compactor's goroutines must not draw from the world's one seed, since their order varies.
func (c *cluster) callFails(name string) bool {
	if c.inCompactor {
		return (xxhash.Sum64String(path.Dir(name))+uint64(c.Second()))%10 == 0
	}
	return c.Chance(0.1)
}

func (c *cluster) history() *history.History {
	return &history.History{Store: c.files, Cluster: c.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
}

func (c *cluster) disturbHistory() {
	switch {
	case c.healed || c.storeQuiet:
		c.failing = false
	case c.Chance(0.15):
		c.failing = !c.failing
		if c.failing {
			c.tally["stores failed"]++
		}
		c.logf("the store fails: %v", c.failing)
	case c.Chance(0.01):
		c.logf("the store loses every file")
		c.tally["stores lost"]++
		c.files.Lose()
		c.storeLostAt = c.Second()
	case c.Chance(0.1) && c.mayBeIncomplete == nil:
		c.deleteAny()
		c.create(c.drawQuery(), 0)
	case c.Chance(0.15) && c.mayBeIncomplete == nil && len(c.standing()) > 0:
		c.change(pick(c, c.standing()...))
	}
	if files := c.files.Files(); len(files) > 0 && !c.failing && c.Chance(0.2) { // as when two mergers write at once
		name := pick(c, slices.Sorted(maps.Keys(files))...)
		must(c.files.Write(context.Background(), fmt.Sprintf("%s_%016x.parquet", name[:strings.LastIndex(name, "_")], c.Random.Uint64()), files[name]))
	}
	c.checkDefinitions()
	if c.Chance(0.1) { // as by a former holder of the duty
		c.tally["compactions"]++
		_ = c.history().Compact(context.Background(), time.UnixMilli(c.Millis()).Add(time.Hour), time.Time{})
	}
}

// change gives a query another window and refresh. For its subscribers that is a new query, after a gap for what is left of the old one.
func (c *cluster) change(old *query) {
	old.deleted = true
	q := &query{asked: old.asked, row: old.row, replaces: old}
	old.replacedBy = q
	q.asked.WindowS, q.asked.RefreshS = pick(c, 1, 3, 12), pick(c, 1, 1, 5)
	q.row.Window, q.row.Refresh, q.row.Request = q.asked.WindowS, q.asked.RefreshS, fmt.Append(nil, len(c.queries))
	q.row.Changed = &view.Change{Replaces: old.row.Key, FirstKey: old.row.FirstKey(), FirstCreated: old.row.FirstCreated()}
	c.queries = append(c.queries, q)
	c.tally["queries changed"]++
	askedAt := c.Millis()
	c.call(control.Request{PutQueries: []view.Query{q.row}}, func(reply *control.Reply) { c.acknowledge(q, reply.Puts[0], askedAt) })
}

// historyOf answers as a gateway would.
func (c *cluster) historyOf(q *query, r api.HistoryRequest) []api.Answer {
	return c.historyAt(q, r, c.Millis())
}

// owedHistoryOf counts all that must be stored. A deleted query gets no addition that arrives after its last bin.
func (c *cluster) owedHistoryOf(q *query, r api.HistoryRequest) []api.Answer {
	if !q.deleted {
		return c.historyOf(q, r)
	}
	return c.historyAt(q, r, c.view.City.Schedule.SealTime(q.lastBinEnd-1)+history.WriteTime.Milliseconds())
}

func (c *cluster) historyAt(q *query, r api.HistoryRequest, millis int64) []api.Answer {
	period, err := history.NewPeriod(&r, int(binS))
	must(err)
	period.CutOff(c.view.City.Schedule, millis)
	answers := make([]api.Answer, period.Steps())
	shown := &gateway.Query{Query: q.row, BBox: area.Bounds(q.row.Area).Degrees()}
	must(c.history().Answer(context.Background(), []*view.Query{&q.row}, period, func(a *history.Answer) {
		answers[a.Step] = httpapi.HistoryAnswer(shown, period, a)
	}))
	return answers
}

// checkHistory waits for every bin that the stations can still make, and has all that there are audited, one by one and added up.
func (c *cluster) checkHistory() {
	if c.files == nil || c.violated != "" {
		return
	}
	c.storeQuiet, c.failing = true, false
	to := c.newestSealed() / binS * binS
	whole := func(from reading.Second) api.HistoryRequest {
		return api.HistoryRequest{FromMS: from.Millis(), ToMS: to.Millis()}
	}
	due := (max(c.completeFrom, to+20-reading.Second(c.city.RetentionS)) + binS - 1) / binS * binS
	var lacking *query
	recorded := append(c.standing(), c.deletedWithBins()...)
	lacks := func(q *query) bool {
		lacking = q
		each := whole(max(due, q.row.FirstBin(binS)))
		if q.deleted {
			each.ToMS = min(to, q.lastBinEnd).Millis()
		}
		if each.FromMS >= each.ToMS {
			return false
		}
		if q.deleted {
			c.tally["bins of deleted queries"]++
		}
		if c.owedHistoryOf(q, each)[0].Status != api.Incomplete {
			return false
		}
		each.StepS = int64(binS)
		bins := slices.DeleteFunc(c.owedHistoryOf(q, each), func(a api.Answer) bool { return a.Status != api.Incomplete })
		return len(bins) == 0 || slices.ContainsFunc(bins, func(a api.Answer) bool { return !c.isBinExcused(q, &a) })
	}
	for end := c.Elapsed() + binLimit; slices.ContainsFunc(recorded, lacks) && c.violated == ""; c.Run(2 * s) {
		if c.Elapsed() > end {
			c.violation("%s lacks bins between %.0f and %.0f, and the excuses are %v", lacking.row.ID, at(max(due, lacking.row.FirstBin(binS)).Millis()), at(to.Millis()), c.excuses)
		}
	}
	c.checkDefinitions()
	for _, q := range c.queries {
		if first := q.row.FirstBin(binS); q.acked != nil && !q.row.Once && first < to {
			c.auditHistory(q, whole(first))
			each := whole(min(first, cmp.Or(q.row.BackfillFrom, first)) - binS)
			each.StepS = int64(binS)
			if answers := c.auditHistory(q, each); answers[0].Status != api.Incomplete {
				c.violation("%s has a bin that began before it did", q.row.ID)
			}
		}
	}
}

func (c *cluster) auditHistory(q *query, r api.HistoryRequest) []api.Answer {
	return c.auditSteps(q, r, c.historyOf(q, r), "history")
}

func (c *cluster) auditSteps(q *query, r api.HistoryRequest, answers []api.Answer, of string) []api.Answer {
	c.record.History(q.acked, r, answers)
	for _, a := range answers {
		if a.Status == api.Incomplete {
			continue
		}
		c.tally["steps of "+of]++
		if a.Observed < 1 {
			c.tally["steps of "+of+" not fully observed"]++
		}
		if why := c.checkObserved(q, &a); why != "" {
			c.violation("%.3f is observed of the history of %s that ends at %.0f, %s", a.Observed, a.Query, at(a.EndMS), why)
		}
	}
	return answers
}

func TestHistoryOutlastsItsMergersWhileTheStoreIsAwayBeyondTheRetention(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.RetentionS, f.ResendHorizonS = 30, 15 })
		c.useStore()
		if c.seed%2 == 0 {
			c.raiseLate(c.drawLate(), 3*s)
		}
		c.settle()
		c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 5, PatienceS: new(2.0)}, 0)
		c.Run(30 * s)
		from := c.Second() / binS * binS
		c.tally["stores failed"]++
		c.failing = true
		c.Run(300 * s)
		c.powerOff(c.all(view.Merger)...)
		c.Run(5 * s)
		c.failing = false
		c.startAll(c.all(view.Merger))
		outage := api.HistoryRequest{FromMS: from.Millis(), ToMS: (from + 300).Millis()}
		c.Run(binLimit)
		for _, q := range c.standing() {
			if q.row.FirstBin(binS) <= from && c.auditHistory(q, outage)[0].Status == api.Incomplete {
				c.violation("%s lacks bins of the outage", q.row.ID)
			}
		}
		if c.view.Cluster.Recorded < from+300 {
			c.violation("frames are still held from %.0f", at(c.view.Cluster.Recorded.Millis()))
		}
	}, []string{"steps of history"})
}
