package ask

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/view"
)

func TestOldBinsAreMadeInPiecesThatFitTheMemory(t *testing.T) {
	for _, backfills := range []bool{true, false} {
		w := newWorld(t)
		w.Memory = 1000 // less than an hour of one query
		var queries []*view.Query
		for i := range int32(5) {
			q := boxQuery(1000*i, 190_000)
			q.ID, q.Key, q.Created = fmt.Sprint("q", i), uint64(1+i), monday.Millis()
			if backfills {
				q.BackfillFrom, q.Created = monday, w.Cluster.Archive.Before.Millis()
			}
			queries = append(queries, q)
		}
		files := 0
		w.files.Before = func(call, name string) error {
			if call == "write" && strings.HasSuffix(name, ".parquet") {
				files++
			}
			return nil
		}
		kept := &history.History{Store: w.files, Cluster: "c", Log: w.Archive.Log}
		for b, more := (Backfiller{Gateway: "a"}), backfills; more; {
			var err error
			more, err = b.Advance(t.Context(), w.Source, kept, queries)
			w.must(err)
		}
		w.must(w.Mend(t.Context(), kept, queries, past.Hour))
		if files < 5*len(queries) {
			t.Errorf("five hours or more of %d queries were written in %d pieces", len(queries), files)
		}
		p := w.period(bin, 19*bin, api.HistoryRequest{StepS: 3 * int64(bin)})
		p.CutOff(w.Archive.City.Schedule, w.Open.Millis())
		for _, q := range queries {
			w.must(kept.Answer(t.Context(), []*view.Query{q}, p, func(a *history.Answer) { w.check(q, p, a.Step, &a.Answer, a.CutoffMS) }))
		}
	}
}
