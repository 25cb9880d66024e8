package format8_test

import (
	"archive/zip"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// An adopter is the folder of a killed cluster of 0.9.0, and the counts that it had answered with, or -1 for incomplete.
// It had stood by beside an older one and restored its backup. Then both had readings, the older was killed, and it restored the backup again.
type adopter struct {
	Cluster          string
	City             city.File
	Generation       uint64
	FirstMS          int64 `json:"first_ms"`
	FromMS           int64 `json:"from_ms"`
	ToMS             int64 `json:"to_ms"`
	History, Archive []int

	store store.Folder
}

func openAdopter(t *testing.T, name string) *adopter {
	packed, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	harness.Check(t, err)
	defer packed.Close()
	a := &adopter{store: store.Folder(t.TempDir())}
	harness.Check(t, os.CopyFS(string(a.store), packed))
	text, err := os.ReadFile(filepath.Join(string(a.store), "answers.json"))
	harness.Check(t, err)
	harness.Check(t, json.Unmarshal(text, a))
	return a
}

// source returns the past of a cluster that reads the folder, an hour after its last answer.
func (a *adopter) source(t *testing.T, c view.Cluster) *ask.Source {
	var v view.View
	now := reading.SecondOf(a.ToMS) + 3600
	c.City, c.UnknownPast, c.Archive = a.City, true, view.Archive{Days: 2, Before: now}
	c.City.RetentionS = 60
	harness.Check(t, v.Apply(&view.Update{Cluster: &c}))
	return ask.SourceOf(&v, a.store, slog.Default(), now.Millis(), nil)
}

func (a *adopter) wantTheSameAnswers(t *testing.T, s *ask.Source) {
	t.Helper()
	c := s.Archive.City
	box := c.Grid.Box
	q := &view.Query{ID: "all", Key: a.Generation, Spec: view.Spec{Quantiles: []float64{0.5}}}
	q.Area = [][][]grid.Point{{{box.Min, {X: box.Max.X, Y: box.Min.Y}, box.Max, {X: box.Min.X, Y: box.Max.Y}}}}
	p, err := history.NewPeriod(&api.HistoryRequest{FromMS: a.FromMS, ToMS: a.ToMS, StepS: 5}, c.HistoryBinS)
	harness.Check(t, err)
	p.CutOff(c.Schedule, s.Open.Millis())
	countOf := func(a *answer.Answer) int {
		if !a.Complete() {
			return -1
		}
		return int(a.Count)
	}
	counts := make([]int, p.Steps())
	kept := &history.History{Store: s.Archive.Store, Cluster: s.Cluster.ID, Log: slog.Default()}
	harness.Check(t, kept.Answer(t.Context(), []*view.Query{q}, p, func(step *history.Answer) { counts[step.Step] = countOf(&step.Answer) }))
	if !slices.Equal(counts, a.History) {
		t.Errorf("history has %v, and had %v", counts, a.History)
	}
	steps, err := s.Answer(t.Context(), ask.Question{Query: q, Period: p}, func(float64) {})
	harness.Check(t, err)
	for i := range steps {
		counts[i] = countOf(&steps[i].Answer)
	}
	if !slices.Equal(counts, a.Archive) {
		t.Errorf("the archive has %v, and had %v", counts, a.Archive)
	}
}

func TestWhatWasAdoptedGivesTheSameAnswersAfterAnUpgradeAMoveAndACompaction(t *testing.T) {
	for _, name := range []string{"adopted-archive", "adopted-bins"} {
		for _, moves := range []bool{false, true} {
			a := openAdopter(t, name)
			c := view.Cluster{ID: a.Cluster, First: reading.SecondOf(a.FirstMS)}
			binsAlone, err := format8.BinsAlone(t.Context(), a.source(t, c).Archive)
			harness.Check(t, err)
			if (len(binsAlone) > 0) != (name == "adopted-bins") {
				t.Errorf("%s has bins alone in %v", name, binsAlone)
			}
			c.Adopted.Foreign = binsAlone
			if end := reading.SecondOf(a.ToMS) + 600; moves {
				earlier := []view.EarlierFolder{{Cluster: a.Cluster, Until: end}}
				c = view.Cluster{ID: "next", First: end, Succession: view.Succession{Earlier: earlier, BinsAlone: binsAlone}}
			}
			s := a.source(t, c)
			a.wantTheSameAnswers(t, s)
			later := time.Now().AddDate(100, 0, 0)
			harness.Check(t, s.Archive.Compact(t.Context(), s.Open+3600))
			harness.Check(t, (&history.History{Store: s.Archive.Store, Cluster: c.ID, Log: slog.Default()}).Compact(t.Context(), later, time.Time{}))
			a.wantTheSameAnswers(t, a.source(t, c))
		}
	}
}
