package main

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/lab/harness"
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
	if <-p.Ended; p.ProcessState.Success() {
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
