package ledger

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A commit is what each group's routers have sent of one second in one round.
type commit struct {
	at      reading.Second
	batches [][]packed.Batch
}

// commitsOf returns those of a period. Each second has three, since its last readings miss a round.
func commitsOf(m *traffic.Model, id func(*traffic.Reception, int) uint64) (commits []commit) {
	type key struct {
		round int
		group city.StationID
		block packed.Block
	}
	for at := start; at < start+MaxPeriod; at++ {
		for range 3 {
			commits = append(commits, commit{at, make([][]packed.Batch, len(m.City.Stations))})
		}
		for station := range m.City.Stations {
			filling := map[key]packed.Batch{}
			send := func(k key) {
				to := &commits[len(commits)-3+k.round].batches[k.group]
				*to = append(*to, filling[k])
				delete(filling, k)
			}
			for i, r := range m.Received(nil, station, at, 0) {
				if id != nil {
					r.Vehicle = id(&r, station<<20|i)
				}
				cell, block, record := packed.Pack(&m.City.Grid, &r.Reading, at)
				k := key{int(r.Time-at.Millis()+int64(r.Delay)+50) / 500, m.City.Shard(cell), block}
				if filling[k] == nil {
					filling[k] = packed.NewBatch(nil, at, block)
				}
				filling[k] = filling[k].Append(record)
				if r.Duplicate {
					filling[k] = filling[k].Append(record)
				}
				if filling[k].Len() >= 4096 {
					send(k)
				}
			}
			for _, k := range slices.SortedFunc(maps.Keys(filling), func(a, b key) int { return cmp.Compare(a.block, b.block) }) {
				send(k)
			}
		}
	}
	return commits
}

// otherIDs give a city's n'th reading the id that it would have in another kind of feed.
var otherIDs = map[string]func(r *traffic.Reception, n int) uint64{
	"anonymous":    func(r *traffic.Reception, _ int) uint64 { return r.Vehicle * uint64(2*r.Second()+1) },
	"every-5s":     func(r *traffic.Reception, _ int) uint64 { return r.Vehicle * uint64(r.Second()%5*2+1) },
	"ten-a-second": func(_ *traffic.Reception, n int) uint64 { return uint64(n / 10) },
}

// BenchmarkAReading takes all of a city's groups in turn, so that each finds its memory as cold as a station does.
func BenchmarkAReading(b *testing.B) {
	for _, name := range []string{"city", "field", "centre", "anonymous", "every-5s", "ten-a-second"} {
		b.Run(name, func(b *testing.B) {
			c, _ := city.New(traffic.NewCity(400, 1))
			m := traffic.New(c, 2_000_000, 1)
			m.Untidy, m.Cellular, m.Attributes = name == "field", name == "field", name == "field"
			if name == "centre" {
				c, _ = city.New(traffic.NewCityOf(400, 12, 1))
				m.Gather(c)
			}
			commits, spent, readings := commitsOf(m, otherIDs[name]), map[string]float64{}, 0
			timed := func(step string, f func()) {
				began := time.Now()
				f()
				spent[step+"-ns"] += float64(time.Since(began))
			}
			var compressed, plain []byte
			writers, seconds := make([]*writer, len(c.Stations)), make([]*Second, len(c.Stations))
			for id := range writers {
				g := NewGroup(c, city.StationID(id), 1)
				writers[id] = &writer{Group: g, coder: g.NewCoder(start)}
				g.id = 0 // So each has one whole period.
			}
			period := func() {
				for _, w := range writers {
					w.entries, w.coder.streams[punctual].at, w.coder.streams[punctual].begun = map[reading.Second][][]byte{}, start, false
				}
				for round, commit := range commits {
					for id, w := range writers {
						if round%3 == 0 {
							seconds[id] = w.Open(commit.at)
						}
						s := seconds[id]
						timed("accept", func() { w.coder.Accept(s, commit.batches[id], s.At, w.log) })
						if round%3 == 2 {
							timed("frame", func() { s.Digest() })
							timed("compress", func() { compressed, _ = frame.Compress(compressed[:0], s.Frame()) })
							timed("decompress", func() { plain, _ = frame.Decompress(plain[:0], compressed) })
							spent["log-B"] += float64(len(slices.Concat(w.entries[s.At]...)))
							spent["frame-B"] += float64(len(compressed))
							readings += count(plain)
							s.Release()
						}
					}
				}
				for _, w := range writers {
					for r, at := w.reader(), start; at < start+MaxPeriod; at++ {
						timed("decode", func() { _ = r.each(at, streams, func(byte, []byte) error { return nil }) })
					}
				}
			}
			period() // which allocates the dictionaries
			spent, readings = map[string]float64{}, 0
			for b.Loop() {
				period()
			}
			for unit, amount := range spent {
				b.ReportMetric(amount/float64(readings), unit)
			}
		})
	}
}
