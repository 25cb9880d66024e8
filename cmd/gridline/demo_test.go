package main

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

// startDemo returns once the demo that was asked to use dir is serving in wantDir, and its stations are receiving readings.
func startDemo(t *testing.T, dir, wantDir string) *harness.Launcher {
	t.Helper()
	long.Only(t, "the demo is many processes")
	r := &harness.Launcher{Dir: wantDir, Program: harness.Launch(t, "demo --json --dir "+dir)}
	harness.Await(t, "the demo answers", func() bool {
		var err error
		if r.Manifest, err = cluster.ReadManifest(wantDir); err != nil {
			return false
		}
		apiClient, err := client.New(r.ClientOptions())
		check(t, err)
		defer apiClient.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // the manifest may be a killed demo's
		defer cancel()
		a, err := apiClient.Latest(ctx, "downtown")
		return err == nil && a.Status == api.OK
	})
	return r
}

func TestDemosDoNotGetInEachOthersWayAndLeaveNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	sockets, err := os.MkdirTemp("", "") // short enough for a socket's path; a killed demo leaves its own behind
	check(t, err)
	defer os.RemoveAll(sockets)
	t.Setenv("TMPDIR", sockets)
	killed := startDemo(t, dir, dir)
	beside := startDemo(t, dir, dir+"-2")
	killed.Process.Kill()
	<-killed.Ended
	for _, demo := range []*harness.Launcher{beside, startDemo(t, dir, dir)} {
		demo.Process.Signal(syscall.SIGINT)
		var told serving
		demo.LastLine(t, &told)
		if !demo.ProcessState.Success() || told.Dir != demo.Dir || !strings.HasPrefix(told.Page, demo.API[0]) {
			t.Errorf("the demo in %s ended with %v, having said %+v", demo.Dir, demo.ProcessState, told)
		}
		for _, n := range demo.Nodes {
			if syscall.Kill(n.PID, 0) == nil {
				t.Errorf("%s is still running", n.Name)
			}
		}
	}
	if left, _ := os.ReadDir(filepath.Dir(dir)); len(left) > 0 {
		t.Errorf("%v is left behind", left)
	}
}

func TestNoRealClusterStartsInAFolderThatTheNextDemoWouldDelete(t *testing.T) {
	left, err := demo.ClaimFolder(t.TempDir())
	check(t, err)
	defer left.Remove()
	for _, command := range []string{"up", "machine --coordinators localhost"} {
		mustRefuse(t, command+" --city "+harness.WriteCity(t, harness.SmallCity())+" --dir "+left.Path, "the next demo would delete it")
	}
}

func TestTheDemoHasBusesAndAMadeUpPastWithAChangeInIt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	demo := startDemo(t, dir, dir)
	apiClient := demo.Connect(t)
	harness.Await(t, "buses are counted on their route", func() bool {
		latest, _ := apiClient.FindLatest(t.Context(), client.Search{Text: "bus-1-"})
		return slices.ContainsFunc(latest.Answers, func(a api.Answer) bool { return a.Status == api.OK })
	})
	harness.Await(t, "the history is there", func() bool { return demo.HasSaid("now have history") })
	found, err := apiClient.FindPlaces(t.Context(), client.Search{Text: "unioninkatu northbound rauhankatu yliopistonkatu"})
	check(t, err)
	const week = 7 * 24 * time.Hour
	end := time.Now().Truncate(time.Hour).Add(-2 * time.Hour)
	weeks, err := apiClient.History(t.Context(), api.HistoryRequest{
		Queries: []string{found.Queries[0].ID}, Segments: []string{found.Queries[0].Segment},
		FromMS: end.Add(-2*week + 6*time.Hour).UnixMilli(), ToMS: end.UnixMilli(), StepS: int64((week - 3*time.Hour).Seconds()),
	})
	check(t, err)
	if before, after := weeks[0], weeks[1]; before.Status != api.OK || after.Status != api.OK || after.Imported != 1 || before.Values[1].LowMPS <= after.Values[1].HighMPS {
		t.Errorf("the week before last was %+v, and last week %+v", before, after)
	}
}

func TestAnOrdinaryClusterHasThePageButNoControls(t *testing.T) {
	t.Parallel()
	r := harness.Up(t, "")
	for _, gateway := range r.API {
		for route, want := range map[string]int{"GET /": 200, "GET /page/main.js": 200, "GET /v1/demo/state": 404, "PUT /v1/demo/stopped/station-0": 404} {
			method, path, _ := strings.Cut(route, " ")
			request, _ := http.NewRequest(method, gateway+path, nil)
			request.Header.Set("Authorization", "Bearer "+r.Token)
			response, err := http.DefaultClient.Do(request)
			check(t, err)
			response.Body.Close()
			if response.StatusCode != want {
				t.Errorf("%s: got %s, want %d", route, response.Status, want)
			}
		}
	}
}
