package main

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

// tickMS is how often Gridline's senders send. An acknowledgement's wait counts from the same ticks here.
const tickMS = 50

var codecs = map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}

// feeds are the stations' producers.
type feeds struct {
	*workload
	depot            *depot
	offered, unsaved atomic.Int64 // readings, with their repeats

	mu   sync.Mutex
	acks latency.Histogram
}

func newFeeds(w *workload) *feeds {
	return &feeds{workload: w, depot: &depot{workload: w, queued: map[sending]*queue{}}, acks: latency.Histogram{}}
}

// send plays one station's traffic in real time until ctx ends. It never waits for Kafka.
func (f *feeds) send(ctx context.Context, brokers kgo.Opt, station int) error {
	// The client's defaults are acks=all, idempotence, and endless retries.
	client, err := kgo.NewClient(brokers, kgo.DefaultProduceTopic("readings"), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerLinger(0), kgo.ProducerBatchCompression(codecs[f.Compression]), kgo.ProducerBatchMaxBytes(8<<20),
		kgo.MetadataMinAge(250*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }))
	if err != nil {
		return err
	}
	defer client.Close()
	if f.Depot {
		return f.sendLate(ctx, client, station)
	}

	// The stations take turns, such that each sends the last readings of a second well within its grace.
	made := reading.SecondOf(time.Now().UnixMilli())
	period := int64(f.SendMS)
	var waiting, due []traffic.Reception
	for at := (made + 1).Millis() + traffic.MaxDelay + int64(station)*min(period, 250)/int64(f.Stations); ; at += period {
		for ; made < reading.SecondOf(at); made++ {
			waiting = f.heard(waiting, station, made+1)
		}
		due = due[:0]
		waiting = slices.DeleteFunc(waiting, func(r traffic.Reception) bool {
			heard := r.Time+int64(r.Delay) < at
			if heard {
				due = append(due, r)
			}
			return heard
		})
		record := &kgo.Record{Partition: int32(station % f.Partitions), Value: encode(station, at, period, due)}
		byTicksWaited := make([]int, f.SendMS/tickMS)
		for _, r := range due {
			byTicksWaited[(at-1-r.Time-int64(r.Delay))/tickMS]++
		}
		acknowledged := f.note(at, byTicksWaited)
		if !load.SleepUntil(ctx, time.UnixMilli(at)) {
			return ctx.Err()
		}
		client.Produce(ctx, record, acknowledged)
	}
}

// heard appends a station's readings of one second, and the one in a hundred that it repeats from the next station.
func (f *feeds) heard(all []traffic.Reception, station int, second reading.Second) []traffic.Reception {
	start := f.start()
	if start == 0 || second < start || second >= start+reading.Second(f.Seconds) {
		return all
	}
	played, from := f.played(second), len(all)
	all = f.model.Received(all, (station+1)%f.Stations, played, 0)
	all = all[:from+len(slices.DeleteFunc(all[from:], func(r traffic.Reception) bool { return !r.Duplicate }))]
	all = f.model.Received(all, station, played, 0)
	for i := range all[from:] {
		all[from+i].Time += second.Millis() - played.Millis()
	}
	return all
}

// encode makes the record that is sent at some time. ../README.md has its layout.
func encode(station int, at, period int64, readings []traffic.Reception) []byte {
	first, finished := reading.SecondOf(at-period-traffic.MaxDelay), reading.SecondOf(at-traffic.MaxDelay)-1
	le, n := binary.LittleEndian, len(readings)
	record := make([]byte, 12+20*n)
	le.PutUint32(record, uint32(station))
	le.PutUint32(record[4:], uint32(finished))
	le.PutUint32(record[8:], uint32(first))
	columns := record[12:]
	for i, r := range readings {
		le.PutUint64(columns[8*i:], r.Vehicle)
		le.PutUint16(columns[8*n+2*i:], uint16(r.Time-first.Millis()))
		le.PutUint32(columns[10*n+4*i:], uint32(r.Position.X))
		le.PutUint32(columns[14*n+4*i:], uint32(r.Position.Y))
		le.PutUint16(columns[18*n+2*i:], uint16(r.Speed))
	}
	return record
}

// note counts a record's readings as unsaved, and returns what to do when Kafka answers.
func (f *feeds) note(at int64, byTicksWaited []int) func(*kgo.Record, error) {
	var count int64
	for _, n := range byTicksWaited {
		count += int64(n)
	}
	f.offered.Add(count)
	f.unsaved.Add(count)
	return func(_ *kgo.Record, err error) {
		if err != nil {
			return
		}
		f.unsaved.Add(-count)
		if at < (f.start() + reading.Second(f.WarmUp)).Millis() {
			return
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		for ticks, n := range byTicksWaited {
			f.acks.Add(time.Since(time.UnixMilli(at-int64(ticks)*tickMS)), n)
		}
	}
}
