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

// refusal waits for a program that must fail, and returns what it said.
func (p *program) refusal(t *testing.T) string {
	t.Helper()
	if <-p.ended; p.ProcessState.Success() {
		t.Fatalf("%v was not refused", p.Args[1:])
	}
	return p.stderr.String()
}

func TestAnExportOutlivesAKillAndIsNeverOverwrittenUnasked(t *testing.T) {
	t.Parallel()
	r := startHamlet(t)
	launch(t, "query add all -p 50 -w 1 --dir "+r.dir).output(t)
	for _, name := range []string{"answers.csv", "answers.parquet"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), name)
			export := func(arguments string) *program { return launch(t, "export -o "+path+" --dir "+r.dir+" "+arguments) }

			first := export("all")
			await(t, "the file has rows while the export runs", func() bool { return len(windowEnds(path)) >= 2 })
			if said := export("all -n 1 --resume").refusal(t); !strings.Contains(said, "another export") {
				t.Errorf("beside a running export: %s", said)
			}
			check(t, first.Process.Kill())
			<-first.ended
			kept := windowEnds(path)

			if said := export("all -n 1").refusal(t); !strings.Contains(said, "--resume") {
				t.Errorf("a second run: %s", said)
			}
			export("misspelt --overwrite").refusal(t)
			export("all -n 3 --resume").output(t)
			export("all -n 1 --resume").output(t)
			ends := windowEnds(path)
			if len(kept) < 2 || len(ends) < len(kept)+4 {
				t.Fatalf("the kill left %v, and four more answers made %v", kept, ends)
			}
			for i, end := range ends {
				if !end.Equal(kept[0].Add(time.Duration(i) * time.Second)) {
					t.Fatalf("a window is skipped or repeated in %v", ends)
				}
			}

			export("all -n 1 --overwrite").output(t)
			if files, _ := os.ReadDir(filepath.Dir(path)); len(windowEnds(path)) != 1 || len(files) != 1 {
				t.Errorf("overwriting left %v in %v", windowEnds(path), files)
			}
		})
	}
}
