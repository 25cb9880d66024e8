package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestTheManualsSQLCountsEachReadingOfHistoryOnce(t *testing.T) {
	long.Only(t, "it needs DuckDB")
	const first, bin = 1_800_000_000, 300
	dir := t.TempDir()
	kept := history.History{Store: store.Folder(filepath.Join(dir, "gridline-data/history")), Cluster: "CLUSTER"}
	write := func(n, due, importedMS int64, count uint64) {
		row := history.Bin{Query: "high-street", Generation: 1, StartMS: 1000 * (first + n*bin), Seconds: bin, ImportedMS: importedMS}
		row.Count, row.Weight, row.Speeds, row.Weights = count, count, []int32{1000}, []int64{int64(count)}
		if due != n {
			row.ArrivalMS = 1000 * (first + due*bin)
		}
		check(t, kept.Write(t.Context(), []history.Bin{row}))
	}
	write(0, 0, 0, 1)
	write(0, 1, 0, 2)   // its addition
	write(0, 0, 9, 4)   // an import, which gives way
	write(1, 2, 0, 8)   // the addition of a bin that was missed
	write(1, 1, 9, 16)  // and an import of that bin
	write(2, 2, 0, 32)  // to be masked
	write(3, 3, 9, 64)  // an import, which a mask spares
	write(4, 4, 0, 128) // that has lost an addition
	check(t, kept.Write(t.Context(), []history.Bin{{
		Query: "high-street", Generation: 1, StartMS: 1000 * (first + 4*bin), Seconds: bin, ImportedMS: 9, Replaces: 1, Count: 256, Weight: 256, Speeds: []int32{1000}, Weights: []int64{256},
	}}))

	sql := documentedSQL(t, "Files of history")
	check(t, os.WriteFile(filepath.Join(dir, "count.sql"), []byte(sql[1]+sql[2]+";"+sql[1]+"SELECT sum(w) FROM speeds"), 0o600))
	wantSQLCount(t, dir, 1+2+16+32+64+256)
	check(t, kept.ReplaceMasks(t.Context(), nil, []history.StoredMask{{Mask: api.Mask{Group: 7, Span: api.Span{FromMS: 1000 * (first + 3*bin - 1), ToMS: 1000 * (first + 3*bin + 1)}}, Changes: 1}}))
	wantSQLCount(t, dir, 1+2+16+64+256)
}

// documentedSQL returns the first query below a heading. Its WITH clause is at index 1, and its last SELECT at index 2.
func documentedSQL(t *testing.T, heading string) []string {
	return regexp.MustCompile("(?s)## " + heading + "\n.*?```sql\n(.*?\n)(SELECT .*?)```").FindStringSubmatch(readText(t, "../../docs/reference/formats.md"))
}

func wantSQLCount(t *testing.T, dir string, count int) {
	t.Helper()
	runScript(t, dir, withDuckDB(t)+fmt.Sprintf(`test "$(python3 -c 'import duckdb; print(duckdb.sql(open("count.sql").read()).fetchall()[0][0])')" = %d`, count))
}

func TestTheManualsSQLCountsEachReadingOfTheArchiveOnce(t *testing.T) {
	long.Only(t, "it needs DuckDB")
	dir := t.TempDir()
	a := archive.Archive{Store: store.Folder(filepath.Join(dir, "gridline-data/history")), Cluster: "CLUSTER", City: must(city.New(traffic.NewCity(4, 1)))}
	mayRepeat := false
	write := func(from reading.Second, suffix string, delay uint16, count int) {
		rows := slices.Repeat(past.Rows{{Arrival: uint16(from), Age: delay}}, count)
		check(t, a.Write(t.Context(), &past.Block{Extent: past.Extent{From: from, To: from + 300}, Cells: []past.Cell{{Rows: rows, MayRepeat: mayRepeat}}}))
		name := fmt.Sprintf("s%d-%d_h0", from, from+300)
		check(t, store.Copy(t.Context(), a.Store, "CLUSTER/_archive/recent/"+name+".parquet", "CLUSTER/_archive/day=1970-01-01/station-0/"+name+suffix+".parquet", 0))
	}
	write(0, "_i10", 0, 1)
	write(0, "_i9", 0, 2) // an earlier import's, which has landed late
	write(300, "", 5, 4)  // delayed readings of an imported second
	write(600, "_lacking", 5, 8)

	sql := documentedSQL(t, "Files of the archive")
	check(t, os.WriteFile(filepath.Join(dir, "count.sql"), []byte(sql[1]+sql[2]+";"+sql[1]+"SELECT count(*) FROM readings"), 0o600))
	wantSQLCount(t, dir, 1+8)

	mayRepeat = true
	write(900, "", 5, 16)
	wantSQLCount(t, dir, 1+8)
}
