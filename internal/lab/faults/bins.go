//go:build linux

package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/faults/drive"
)

const (
	// historyDrive is the drive that the mergers and gateways share.
	historyDrive = "history"
	// binS is the shortest bin, so that every fault strikes some.
	binS = 5
)

// auditBins waits for every standing query's history of a span, and adds it to the record, bin by bin and as a whole.
func (r *run) auditBins(ctx context.Context, fromMS, toMS int64) bool {
	const binMS = 1000 * binS
	fromMS, toMS = (max(fromMS, r.registeredMS)/binMS+1)*binMS, toMS/binMS*binMS
	for i := 0; fromMS < toMS && i < 2*len(r.standing); i++ {
		q := r.standing[i/2]
		request := api.HistoryRequest{Queries: []string{q.ID}, FromMS: fromMS, ToMS: toMS, StepS: int64(i % 2 * binS)}
		var answers []api.Answer
		present := r.await(ctx, func(ctx context.Context) error {
			_, err := r.retry(ctx, func(c *client.Client) (err error) { answers, err = c.History(ctx, request); return err })
			if missing := q.CheckPresent(answers); err == nil && missing != nil {
				return errors.New(missing.String())
			}
			return err
		})
		if !present {
			return false
		}
		r.record.History(q.Query, request, answers)
		r.report.Bins += i % 2 * len(answers)
	}
	return true
}

// fillStore lasts until the status reports it.
func fillStore(s *injection) {
	s.drives[historyDrive].SetMalfunction(drive.Malfunction{Full: true})
	s.say("the store of history is full")
	s.awaitStoreReport()
}

// stallStore makes each write outlast several bins.
func stallStore(s *injection) {
	s.drives[historyDrive].SetMalfunction(drive.Malfunction{SyncTime: 20 * time.Second})
	s.say("each sync of the store of history takes 20 s")
	s.awaitStoreReport()
}

func (s *injection) awaitStoreReport() {
	s.require(s.await(s.ctx, func(ctx context.Context) error {
		status, _ := s.status(ctx)
		for _, n := range status.Nodes {
			if n.History != "" {
				s.say("%s: %s", n.Name, n.History)
				return nil
			}
		}
		return errors.New("the status does not report the store")
	}))
	s.hold()
	s.drives[historyDrive].SetMalfunction(drive.Malfunction{})
	s.say("the store of history works again")
}

// loseStore lasts until the running mergers have had time to notice. One that restarts first has the newest bins again from its own windows.
func loseStore(s *injection) {
	s.hold()
	files, err := filepath.Glob(filepath.Join(s.Dir, historyDrive, "*", "day=*", "*.parquet"))
	for _, file := range files {
		os.Remove(file) // unless a compaction was first
	}
	s.must(err)
	s.say("the store of history has lost its %d files", len(files))
	sleep(s.ctx, 2*binS*time.Second)
}
