package main

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/export"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

// windowEnds reads an exported file as another program would. It returns nothing if the file is unreadable.
func windowEnds(path string) (ends []time.Time) {
	text, _ := os.ReadFile(path)
	if filepath.Ext(path) == ".parquet" {
		type row struct {
			End time.Time `parquet:"window_end,timestamp(millisecond)"`
		}
		rows, _ := parquet.Read[row](bytes.NewReader(text), int64(len(text)))
		for _, r := range rows {
			ends = append(ends, r.End)
		}
		return ends
	}
	rows, _ := csv.NewReader(bytes.NewReader(text)).ReadAll()
	for _, r := range rows {
		if end, err := time.Parse(time.RFC3339, r[3]); err == nil {
			ends = append(ends, end)
		}
	}
	return ends
}

// mustFail waits for a program that must fail, and returns what it said.
func mustFail(t *testing.T, p *harness.Program) string {
	t.Helper()
	<-p.Ended
	if p.ProcessState.Success() {
		t.Fatalf("%v was not refused", p.Args[1:])
	}
	return p.Errors.String()
}

func TestAnExportOutlivesAKillAndIsNeverOverwrittenUnasked(t *testing.T) {
	t.Parallel()
	r := harness.Up(t, "")
	harness.Launch(t, "query add all -p 50 -w 1 --dir "+r.Dir).MustSucceed(t)
	for _, name := range []string{"answers.csv", "answers.parquet"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), name)
			export := func(arguments string) *harness.Program {
				return harness.Launch(t, "export -o "+path+" --dir "+r.Dir+" "+arguments)
			}

			first := export("all")
			harness.Await(t, "the file has rows while the export runs", func() bool { return len(windowEnds(path)) >= 2 })
			if said := mustFail(t, export("all -n 1 --resume")); !strings.Contains(said, "another export") {
				t.Errorf("beside a running export: %s", said)
			}
			check(t, first.Process.Kill())
			<-first.Ended
			kept := windowEnds(path)

			if said := mustFail(t, export("all -n 1")); !strings.Contains(said, "--resume") {
				t.Errorf("a second run: %s", said)
			}
			mustFail(t, export("misspelt --overwrite"))
			export("all -n 3 --resume").MustSucceed(t)
			export("all -n 1 --resume").MustSucceed(t)
			ends := windowEnds(path)
			if len(kept) < 2 || len(ends) < len(kept)+4 {
				t.Fatalf("the kill left %v, and four more answers made %v", kept, ends)
			}
			for i, end := range ends {
				if !end.Equal(kept[0].Add(time.Duration(i) * time.Second)) {
					t.Fatalf("a window is skipped or repeated in %v", ends)
				}
			}

			export("all -n 1 --overwrite").MustSucceed(t)
			if files, _ := os.ReadDir(filepath.Dir(path)); len(windowEnds(path)) != 1 || len(files) != 1 {
				t.Errorf("overwriting left %v in %v", windowEnds(path), files)
			}
		})
	}
}

// An event's id counts a window as ending later by its query's wait, and after_ms does not.
func TestAResumedExportStartsAQueryWithoutRowsWhereItsWindowsWereDue(t *testing.T) {
	const beganMS = 1_800_000_000_000
	var asked atomic.Pointer[api.WatchRequest]
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := new(api.WatchRequest)
		json.NewDecoder(r.Body).Decode(request)
		asked.Store(request)
		fmt.Fprintf(w, "data: {\"query\":\"waiting\",\"status\":\"empty\",\"generation\":1,\"end_ms\":1000}\n\n")
	}))
	defer gateway.Close()
	for wantMS, rows := range map[int64][]api.Answer{beganMS - 1: {{Query: "quick", Status: api.Empty, EndMS: beganMS}}, beganMS - answeredWithin.Milliseconds(): nil} {
		command := exportCommand{Out: filepath.Join(t.TempDir(), "answers.csv"), Resume: true}
		command.TZ = "UTC" // or it would ask this gateway for the city's
		command.API, command.Count = []string{gateway.URL}, 1
		file := must(export.Record(command.Out, export.Refuse))
		check(t, errors.Join(file.Write(rows...), file.Close(), os.Chtimes(command.Out, time.Time{}, time.UnixMilli(beganMS))))
		check(t, command.Run(t.Context()))
		if r := asked.Load(); r.AfterMS != nil || r.LastEventID != fmt.Sprint(wantMS) {
			t.Errorf("after %d rows it asks for %+v", len(rows), r)
		}
	}
}

func TestAnExportIsResumedThoughOneOfItsQueriesIsDeleted(t *testing.T) {
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked api.WatchRequest
		json.NewDecoder(r.Body).Decode(&asked)
		if asked.LastEventID == "" && strings.Join(asked.Queries, "") != "kept" {
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, `{"detail":"there is no such query"}`)
			return
		}
		fmt.Fprintln(w, `data: {"query":"kept","status":"empty","generation":1,"end_ms":2000}`)
	}))
	defer gateway.Close()
	path := filepath.Join(t.TempDir(), "answers.csv")
	file := must(export.Record(path, export.Refuse))
	check(t, errors.Join(file.Write(api.Answer{Query: "deleted", Status: api.Empty, EndMS: 1000}), file.Close()))
	for other, resumes := range map[string]bool{"deleted": true, "misspelt": false} {
		command := exportCommand{Out: path, Resume: true}
		command.TZ = "UTC" // or it would ask this gateway for the city's
		command.API, command.IDs, command.Count = []string{gateway.URL}, []string{"kept", other}, 1
		if err := command.Run(t.Context()); (err == nil) != resumes {
			t.Errorf("with a query that is %s: %v", other, err)
		}
	}
}
