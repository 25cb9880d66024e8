package format8_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// A dyingStore makes so many changes, and then fails, like that of a gateway which is killed.
type dyingStore struct {
	store.Store
	left int
}

var errKilled = errors.New("killed")

func (s *dyingStore) change(do func() error) error {
	s.left--
	if s.left < 0 {
		return errKilled
	}
	return do()
}

func (s *dyingStore) Write(ctx context.Context, name string, data []byte) error {
	return s.change(func() error { return s.Store.Write(ctx, name, data) })
}

func (s *dyingStore) Remove(ctx context.Context, name string) error {
	return s.change(func() error { return s.Store.Remove(ctx, name) })
}

// The folder is that of a killed cluster of 0.9.0 with an archive. Of its five queries, "done" and "pending" were deleted, "removed" was
// deleted and had its history removed, "forgotten" was deleted and lost its files in _deleted and _unmended, and "stays" stands.
// The counts are what the senders were told for the bins of "done", and then one bin after its deletion.
func TestDeletedQueriesAreListedReadAndMendedAfterAMigrationThatIsKilledAtAnyPoint(t *testing.T) {
	const stays = 5
	for changes, killed := 0, true; killed; changes++ {
		a, ctx := openAdopter(t, "deleted-queries"), t.Context()
		s := a.source(t, view.Cluster{ID: a.Cluster, First: reading.SecondOf(a.FirstMS)})
		kept := &history.History{Store: &dyingStore{a.store, changes}, Cluster: a.Cluster, Log: slog.Default()}
		killed = errors.Is(format8.MigrateDefinitions(ctx, kept, s.Archive.City.Schedule), errKilled)
		kept.Store = a.store
		harness.Check(t, format8.MigrateDefinitions(ctx, kept, s.Archive.City.Schedule))
		harness.Check(t, kept.NoteGone(ctx, func(context.Context) (map[uint64]bool, int64, error) {
			return map[uint64]bool{stays: true}, a.ToMS + 60_000, nil
		}))

		deleted, err := kept.ListDeleted(ctx, "", math.MaxInt, func(uint64, uint64) bool { return true })
		harness.Check(t, err)
		var listed []string
		for _, d := range deleted {
			listed = append(listed, fmt.Sprintf("%s/%d/%v/%v", d.Name, d.MinCount, d.LimitMPS, d.Labels["kind"]))
		}
		if want := []string{"The pending/2/13.89/road", "The forgotten/2/13.89/road", "The done/2/13.89/road"}; !slices.Equal(listed, want) {
			t.Fatalf("killed after %d changes, it lists %v", changes, listed)
		}
		for _, folder := range []string{"_deleted", "_standing", "_unmended"} {
			if left, _ := a.store.List(ctx, a.Cluster+"/"+folder); len(left) > 0 {
				t.Errorf("%d files are left in %s", len(left), folder)
			}
		}

		a.wantHistory(t, kept, s.Open)
		days, _ := filepath.Glob(filepath.Join(string(a.store), a.Cluster, "day=*"))
		harness.Check(t, os.RemoveAll(days[0]))
		harness.Check(t, s.Mend(ctx, kept, nil, 3600))
		a.wantHistory(t, kept, s.Open)
		harness.Check(t, kept.Recorded(ctx, reading.SecondOf(a.FirstMS), s.Open, func(b *history.Bin) {
			if b.Query == "removed" {
				t.Error("a removed history is back")
			}
		}))
	}
}

func (a *adopter) wantHistory(t *testing.T, kept *history.History, now reading.Second) {
	t.Helper()
	p, err := history.NewPeriod(&api.HistoryRequest{FromMS: a.FromMS, ToMS: a.ToMS, StepS: 5}, 5)
	harness.Check(t, err)
	p.CutOff(a.source(t, view.Cluster{ID: a.Cluster}).Archive.City.Schedule, now.Millis())
	counts := slices.Repeat([]int{-1}, p.Steps())
	q := &view.Query{ID: "done", Key: a.Generation, Spec: view.Spec{Quantiles: []float64{0.5}}}
	harness.Check(t, kept.Answer(t.Context(), []*view.Query{q}, p, func(step *history.Answer) {
		if step.Complete() {
			counts[step.Step] = int(step.Count)
		}
	}))
	if !slices.Equal(counts, a.History) {
		t.Errorf("history has %v, and %v were saved", counts, a.History)
	}
}
