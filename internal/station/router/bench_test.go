package router

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// savingWriters prepare an ack for each batch that is sent.
type savingWriters struct {
	node.Env
	savedLater []reading.Status
	acks       map[string]*wire.Acks
}

func (*savingWriters) Queued(string) int { return 0 }

func (w *savingWriters) Send(to string, m wire.Message) bool {
	acks := w.acks[to]
	for _, b := range m.(*wire.Forward).Batches {
		if b.Batch.Delayed() {
			acks.Others = append(acks.Others, wire.Ack{ID: b.ID, Statuses: w.savedLater[:b.Batch.Len()], Late: true})
		} else {
			acks.Saved = append(acks.Saved, b.ID)
		}
	}
	return true
}

// BenchmarkForwarding is a router's work in a round, from its senders' readings to their statuses, apart from the messages' encoding.
func BenchmarkForwarding(b *testing.B) {
	b.Run("roadside", func(b *testing.B) { benchmarkForwarding(b, 400, 5, 2500, 0) })
	b.Run("centre", func(b *testing.B) { benchmarkForwarding(b, 12, 12, 80_000, 0) })
	b.Run("supplier", func(b *testing.B) { benchmarkForwarding(b, 400, 400, 47_000, 0.89) })
}

func benchmarkForwarding(b *testing.B, stations, homes, perRound int, delayed float64) {
	file := traffic.NewCity(400, 1)
	file.CellM, file.Stations, file.LaterGracesMS = 200, file.Stations[:stations], []int{5500, 30_500, 120_500}
	c, err := city.New(file)
	if err != nil {
		b.Fatal(err)
	}
	now, v := node.Now{Wall: 1_800_000_000_215}, &view.View{City: c}
	writers := &savingWriters{savedLater: slices.Repeat([]reading.Status{reading.SavedAfter(5)}, fullBatch), acks: map[string]*wire.Acks{}}
	r := New(Config{
		Self: "router", Env: writers, View: v, Schedule: rounds.New(now, v, 0),
		QueueLimit: func() int { return 1 << 30 }, Uplink: func() float64 { return 0 }, Strained: func() bool { return false }, Answered: func([]reading.Status, time.Duration) {},
	})
	random := rand.New(rand.NewPCG(1, 2))
	var readings []reading.Reading
	for _, s := range c.Stations[:homes] {
		r.SetLeader(now, s.ID, s.ID.Name())
		writers.acks[s.ID.Name()] = new(wire.Acks)
		cells := c.CellsOf(s.ID)
		for i := 0; i < perRound/homes && len(cells) > 0; i++ {
			in := reading.Reading{Vehicle: random.Uint64(), Time: now.Wall - random.Int64N(500), Position: c.Grid.Bounds(cells[random.IntN(len(cells))]).Min}
			if random.Float64() < delayed {
				in.Time -= 1000 + random.Int64N(60_000)
			}
			readings = append(readings, in)
		}
	}
	random.Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
	answered := 0
	done := func(statuses []reading.Status) { answered += len(statuses) }
	b.ReportAllocs()
	for b.Loop() {
		for tick := range slices.Chunk(readings, perRound/10) {
			r.Offer(now, tick, wire.Shedding{}, done)
		}
		r.Dispatch(now, FlushRemote)
		for from, acks := range writers.acks {
			r.ReceiveAcks(now, from, acks)
			acks.Saved, acks.Others = acks.Saved[:0], acks.Others[:0]
		}
	}
	if answered != b.N*len(readings) {
		b.Fatalf("%d of %d readings were answered", answered, b.N*len(readings))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(answered), "ns/reading")
}
