package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/station/framestore"
)

const archiveBinMS = 5000

// An archiveTest is a cluster with the archive on, under traffic that no query watches.
type archiveTest struct {
	*harness.Cluster
	t      *testing.T
	areas  []api.Query
	fromMS int64
}

func startArchiveTest(t *testing.T, store string, env ...string) *archiveTest {
	file := harness.SmallCity()
	file.HistoryBinS, file.ArchiveDays, file.RetentionS = archiveBinMS/1000, 1, 10
	a := &archiveTest{Cluster: harness.StartWith(t, file, cluster.Config{HistoryStore: store, Env: env}), t: t}
	model := traffic.New(a.Target.City, 600, 1)
	for i, cells := range []int{2, 20, 200} {
		a.areas = append(a.areas, model.Query(i, traffic.Mix{Window: 2, Cells: float64(cells)}).Request())
	}
	a.areas[1].Weight, a.areas[1].MinSpeedMPS = api.ByDistance, 2
	a.fromMS = time.Now().UnixMilli() / archiveBinMS * archiveBinMS
	a.Send(load.Synthetic(model, new(load.Stadium).Surge))
	return a
}

func nextArchiveBin() int64 { return (time.Now().UnixMilli()/archiveBinMS + 1) * archiveBinMS }

func (a *archiveTest) restart(names ...string) {
	for _, name := range names {
		a.Kill(name)
	}
	for _, name := range names {
		harness.Check(a.t, a.Restart(name))
	}
}

func (a *archiveTest) awaitArchived(ms int64) {
	a.Await("the archive", func() bool {
		c, err := a.Gateways.City(a.t.Context())
		return err == nil && c.ArchivedMS >= ms
	})
}

// check asks about each area, and backfills a query of it. All answers are held to what the senders were told.
func (a *archiveTest) check() {
	t, ctx := a.t, a.t.Context()
	period := api.HistoryRequest{FromMS: a.fromMS, ToMS: time.Now().UnixMilli() / archiveBinMS * archiveBinMS, StepS: archiveBinMS / 1000}
	for i, q := range a.areas {
		id := strconv.Itoa(i)
		q.BackfillFromMS, period.Queries = period.FromMS, []string{id}
		a.Register(t, a.Gateways, id, q)
		question := api.Question{Area: q.Area, WidthM: q.WidthM, Quantiles: q.Quantiles, Epsilon: q.Epsilon, MinSpeedMPS: q.MinSpeedMPS, Measures: q.Measures}
		question.FromMS, question.ToMS, question.StepS = period.FromMS, period.ToMS, period.StepS
		asked, err := a.Gateways.AskPeriod(ctx, question, nil)
		harness.Check(t, err)
		if lacking := a.Queries[id].CheckPresent(asked); lacking != nil || i > 0 && !slices.ContainsFunc(asked, func(a api.Answer) bool { return a.Count > 0 }) {
			t.Fatalf("%v: %+v", lacking, asked)
		}
		var backfilled []api.Answer
		a.Await("the backfill", func() bool {
			backfilled, err = a.Gateways.History(ctx, period)
			return err == nil && a.Queries[id].CheckPresent(backfilled) == nil
		})
		for step := range asked {
			asked[step].Query, asked[step].Generation = id, backfilled[step].Generation
		}
		a.History(a.Queries[id], period, asked)
		a.History(a.Queries[id], period, backfilled)
	}
	a.CheckAnswers()
}

func TestAPlaceThatNobodyWatchedCanBeAskedAboutAfterBothMergersWereKilled(t *testing.T) {
	long.Waits(t, "it waits for the archive")
	t.Parallel()
	a := startArchiveTest(t, "")
	a.awaitArchived(nextArchiveBin())
	time.Sleep(2 * time.Second)
	a.restart("merger-0", "merger-1", "station-1")
	a.awaitArchived(nextArchiveBin())
	a.check()
}

// outlastOutage has the store fail for longer than the stations would otherwise keep their frames, and kills nodes of every role meanwhile.
func (a *archiveTest) outlastOutage(setFailing func(bool)) {
	a.awaitArchived(nextArchiveBin())
	setFailing(true)
	end := time.Now().Add((10 + framestore.Margin + 15) * time.Second)
	a.AwaitStatus("a report of the failing store", func(s api.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.History != "" })
	})
	for _, names := range [][]string{{"station-0"}, {"coordinator-0", "coordinator-1", "coordinator-2"}, {"station-1", "station-2", "gateway-0"}, {"merger-0", "merger-1"}} {
		time.Sleep(20 * time.Second)
		a.restart(names...)
	}
	time.Sleep(time.Until(end))
	setFailing(false)
	time.Sleep(2 * time.Second)
	a.restart("merger-0")
	a.awaitArchived(nextArchiveBin())
	a.check()
}

func TestTheArchiveInAFolderOutlastsKillsAndALongOutage(t *testing.T) {
	long.Only(t, "it waits for longer than the retention")
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "store")
	startArchiveTest(t, folder).outlastOutage(func(failing bool) { // as when a mount is lost
		if failing {
			harness.Check(t, errors.Join(os.Rename(folder, folder+".away"), os.WriteFile(folder, nil, 0o600)))
		} else {
			harness.Check(t, errors.Join(os.Remove(folder), os.Rename(folder+".away", folder)))
		}
	})
}

func TestTheArchiveInABucketOutlastsKillsAndALongOutage(t *testing.T) {
	long.Only(t, "it waits for longer than the retention")
	t.Parallel()
	buckets := s3mem.New()
	harness.Check(t, buckets.CreateBucket("traffic"))
	var failing atomic.Bool
	s3 := gofakes3.New(buckets).Server()
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if failing.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			s3.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	startArchiveTest(t, "s3://traffic/gridline", "AWS_ENDPOINT_URL_S3="+server.URL, "AWS_REGION=here", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret").outlastOutage(failing.Store)
}
