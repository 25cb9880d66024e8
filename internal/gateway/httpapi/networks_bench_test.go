package httpapi

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/platform/wire"
)

// varyRows makes the rows differ as real ones do, in every column that an answer with readings has.
func varyRows(pieces []*wire.TablePiece) {
	var p table.Piece
	for _, m := range pieces {
		_ = m.Part.Unpack(&p)
		for i := range p.Listed {
			vehicles := 3 + rand.Uint32N(60)
			p.Count[i], p.Standing[i], p.CloseCalls[i], p.Error[i] = 200+rand.Uint64N(900), rand.Uint64N(200), rand.Uint64N(100), rand.Uint32N(10_000)
			p.Mean[i], p.Above[0][i] = p.Mean[i]+answer.Mean(rand.IntN(500)), rand.Float64()
			p.Flow[i].Fleet.Sampling = answer.Sampling{Vehicles: vehicles, Effective: 7 * vehicles, MeanMargin: reading.Speed(20 + rand.IntN(100))}
		}
		m.Part.Packed = p.Pack()
	}
}

// BenchmarkAMillionSegments times one window in which every segment has readings, from its first piece on.
func BenchmarkAMillionSegments(b *testing.B) {
	r, end := newHarness(b, 1), 0
	began := time.Now()
	n := r.addNetwork(500_000)
	b.Log("putting and loading the map took", time.Since(began))
	eachWindow := func(b *testing.B, read func()) {
		for b.Loop() {
			b.StopTimer()
			end++
			pieces := r.tableOf(n, end, func(int) reading.Speed { return reading.Speed(100 + rand.IntN(2000)) })
			varyRows(pieces)
			b.StartTimer()
			r.sendPieces(pieces)
			read()
		}
	}
	b.Run("intake", func(b *testing.B) { eachWindow(b, func() {}) })
	for name, columns := range map[string]bool{"events": false, "columns": true} {
		b.Run(name, func(b *testing.B) {
			s, err := r.client(0).Watch(b.Context(), client.WatchOptions{Queries: []string{"roads"}, AfterMS: (testStart + reading.Second(end)).Millis(), Columns: columns})
			r.must(err)
			defer s.Close()
			var batch []api.Answer
			eachWindow(b, func() {
				for rows := 0; rows < n.Segments; rows += len(batch) {
					batch, err = s.NextBatch(batch[:0])
					r.must(err)
				}
			})
		})
	}
	b.Run("columns unread", func(b *testing.B) { // the gateway's part, and 50 to 100 ms to see that it has ended
		response := r.request("GET", fmt.Sprint("/v1/answers?query=roads&format=arrow&after_ms=", (testStart+reading.Second(end)).Millis()), "", "Accept-Encoding", "zstd")
		var received atomic.Int64
		go func() {
			for buffer, err := make([]byte, 1<<20), error(nil); err == nil; {
				var n int
				n, err = response.Body.Read(buffer)
				received.Add(int64(n))
			}
		}()
		const quiet = 50 * time.Millisecond
		eachWindow(b, func() {
			for last := int64(-1); last != received.Load(); time.Sleep(quiet) {
				last = received.Load()
			}
		})
		response.Body.Close()
		b.ReportMetric(float64(received.Load())/float64(b.N*n.Segments), "B/row")
	})
	for name, path := range map[string]string{
		"worst":    "/v1/latest?order=delay",
		"one":      "/v1/queries/roads/latest?segment=s250000-northbound",
		"in view":  "/v1/latest?order=size&limit=3000&verdicts=true&bbox=0.2,0.2,0.25,0.25",
		"overview": "/v1/latest?order=size&limit=3000&verdicts=true&bbox=0,0,1,1",
		"search":   "/v1/queries?segments=true&order=size&limit=3000&search=toolo+1234",
		"latest":   "/v1/latest",
		"geojson":  "/v1/latest?format=geojson",
	} {
		b.Run(name, func(b *testing.B) {
			eachWindow(b, func() {
				response := r.request("GET", path, "", "Accept-Encoding", "identity")
				if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != 200 {
					b.Fatal(response.Status, err)
				}
			})
		})
	}
	r.send(answer.Answer{End: testStart + reading.Second(end) + 1}) // so that the rule begins here
	_, err := r.client(0).PutRule(b.Context(), "jams", api.Rule{Query: "roads", Mean: true, BelowShareOfLimit: new(0.105), HoldS: 600})
	r.must(err)
	b.Run("rule", func(b *testing.B) {
		eachWindow(b, func() {
			time.Sleep(20 * time.Millisecond) // by when the ruler has begun, and holds its lock
			_, err := r.client(0).Alerts(b.Context())
			r.must(err)
		})
	})
}
