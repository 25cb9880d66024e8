package sim_test

import (
	"context"
	"log/slog"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

func TestTheArchiveHoldsThroughAnyFaults(t *testing.T) {
	checkSeeds(t, 60, (*cluster).runWithArchive, []string{"steps of the archive", "steps of the archive not fully observed", "stores failed", "slot transfers", "delayed readings saved",
		"steps of backfills", "faults of compactors"})
}

// runWithArchive is runSeed with the archive on, in a store that fails for much of the time.
func (c *cluster) runWithArchive() {
	c.city.ArchiveDays = 1
	c.useStore()
	if c.seed%2 == 1 {
		c.raiseLate(c.drawLate(), 3*s)
	}
	c.Every(3*s, func() {
		c.failing = !c.healed && !c.storeQuiet && c.failing != c.Chance(0.15)
		if c.failing {
			c.tally["stores failed"]++
		}
	})
	c.Every(7*s, c.disturbCompactor)
	c.runSeed()
}

// archiveUntilTwoMembersDie returns those, after twice as long as frames are kept.
func (c *cluster) archiveUntilTwoMembersDie() (dead []*machine) {
	c.changeCity(func(f *city.File) { f.ArchiveDays, f.RetentionS, f.ResendHorizonS = 1, 30, 15 })
	c.useStore()
	if c.seed%2 == 0 {
		c.raiseLate(c.drawLate(), 3*s)
	}
	c.Run(40 * s)
	for _, id := range c.view.Groups[0].Members[:2] {
		dead = append(dead, c.machine(id.Name()))
	}
	c.powerOff(dead...)
	c.Run(300 * s)
	return dead
}

func TestTheArchiveGoesOnOnceAnEpochIsKnownToBeLost(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		dead := c.archiveUntilTwoMembersDie()
		for _, m := range dead {
			m.disk.Wipe()
		}
		c.startAll(dead)
		c.tally["fault: frames are lost before they are archived"]++
		if now := c.Second(); !c.await(300*s, func() bool { return c.view.Cluster.Archive.Before >= now }) {
			c.violation("the archive has got only to %.0f", at(c.view.Cluster.Archive.Before.Millis()))
		}
	}, nil)
}

func TestAGroupInDoubtMakesOnlyItsOwnStationsKeepTheirFrames(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.archiveUntilTwoMembersDie()
		before := map[*machine]memdisk.Image{}
		for _, m := range c.all(view.Station) {
			before[m] = m.disk.Snapshot()
		}
		c.Run(100 * s)
		for _, m := range c.all(view.Station) {
			excused, now := false, m.disk.Snapshot()
			for _, g := range c.view.Groups {
				excused = excused || slices.Contains(g.Stations(), m.self.Station) && g.AwaitsEpoch(g.First, c.Second())
			}
			for folder, files := range before[m] {
				if path.Base(folder) == "frames" && !excused && now[folder][slices.Min(slices.Collect(maps.Keys(files)))] != nil {
					c.violation("%s is in no group that waits, and drops no frames", m.Name)
				}
			}
		}
	}, nil)
}

// noMergers leaves a question only the archive's files.
type noMergers struct{}

func (noMergers) Block(context.Context, past.Extent, []grid.Cell, past.Bounds, int) *past.Block {
	return nil
}

// checkArchive waits until the archive has every second that was not lost, and has its answers for each query's area audited.
func (c *cluster) checkArchive() {
	if c.city.ArchiveDays == 0 || c.violated != "" {
		return
	}
	to := c.newestSealed() / binS * binS
	if !c.await(3*binLimit, func() bool { return c.view.Cluster.Archive.Before >= to }) && c.completeFrom <= c.view.Cluster.First && !c.archiveHasReachedAnExcuse() {
		c.violation("the archive has got only to %.0f, and the excuses are %v", at(c.view.Cluster.Archive.Before.Millis()), c.excuses)
	}
	r := api.HistoryRequest{FromMS: (c.view.Cluster.First / binS * binS).Millis(), ToMS: to.Millis(), StepS: int64(binS)}
	period, err := history.NewPeriod(&r, int(binS))
	must(err)
	source := ask.SourceOf(&c.view, c.files, slog.New(slog.DiscardHandler), c.view.City.Schedule.Cutoff(to, 0), noMergers{})
	if c.Chance(0.5) {
		must(source.Archive.Compact(context.Background(), to+past.Hour))
	}
	for _, q := range c.standing() {
		found, err := source.Answer(context.Background(), ask.Question{Query: &q.row, Period: period}, func(float64) {})
		must(err)
		shown, answers := &gateway.Query{Query: q.row, BBox: area.Bounds(q.row.Area).Degrees()}, make([]api.Answer, len(found))
		for step, a := range found {
			answers[step] = httpapi.HistoryAnswer(shown, period, &history.Answer{Answer: a.Answer, Step: step, CutoffMS: a.CutoffMS})
			needed := answers[step]
			needed.StartMS -= c.longestDelay.Millis() // Pieces wait for lost delayed readings.
			if !a.Complete() && needed.StartMS >= c.completeFrom.Millis() && !c.isPieceExcused(&needed) {
				c.violation("the archive lacks readings of %v for %s before %.0f, and has got to %.0f", a.Missing, q.row.ID, at(a.End.Millis()), at(c.view.Cluster.Archive.Before.Millis()))
			}
		}
		c.auditSteps(q, r, answers, "the archive")
		if q.row.BackfillFrom != 0 {
			c.checkBackfill(q, r, answers)
		}
	}
}

func TestLateReadingsAreRecordedAndArchivedOnceWhileShardsMove(t *testing.T) {
	long.Only(t, "it adds little to the other tests of moves")
	t.Parallel()
	checkSeeds(t, 10, func(c *cluster) {
		c.city.ArchiveDays = 1
		c.useStore()
		c.useLate(pick(c, 5, 12, 25))
		c.Every(7*s, c.disturbCompactor)
		c.runWhileShardsMove()
	}, []string{"coordinator: moved a shard", "steps of the archive", "steps of history"})
}
