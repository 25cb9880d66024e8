package main

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/bench"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

// In depot, most readings come late and some come again. Each counts from the first cut-off that its first record is sent in time for.

const (
	graceMS = 500
	// The producers send from firstSendMS to sendSpreadMS later into each second, and again after each period.
	firstSendMS, sendSpreadMS = 250, 100
)

// A depot holds the readings that have been made, until their stations send them.
type depot struct {
	*workload

	mu     sync.Mutex
	queued map[sending]*queue
}

// A sending is one record: that of a station at some time.
type sending struct {
	station int
	atMS    int64
}

type queue struct {
	readings      []reading.Reading
	byTicksWaited []int
}

// sendingOf returns the record that has what a station receives at some time.
func (w *workload) sendingOf(station int, receivedMS int64) sending {
	period, phase := int64(w.SendMS), firstSendMS+int64(station*sendSpreadMS/w.Stations)
	return sending{station, receivedMS + period - (receivedMS-phase)%period}
}

// arrival returns the oldest second whose cut-off the record is in time for.
func (s sending) arrival() reading.Second { return reading.SecondOf(s.atMS - graceMS) }

// eachCopy calls f for each copy of each reading of one of the run's seconds, in batches. The copies of a reading have the same index in theirs.
func (w *workload) eachCopy(source load.Source, second reading.Second, f func(batch []reading.Reading, index int32, receivedMS int64, in sending), done func([]reading.Reading)) {
	var s load.StationSecond
	for station := range w.Stations {
		for s.Part = range bench.FeedsParts {
			s.Reset(station, w.played(second))
			source(&s)
			take := func(index int32, ms uint32, at int) {
				received := second.Millis() + int64(ms)
				f(s.Readings, index, received, w.sendingOf(at, received))
			}
			for i, ms := range s.ReceivedMS {
				s.Readings[i].Time += second.Millis() - s.Second.Millis()
				take(int32(i), ms, station)
			}
			for _, i := range s.Duplicates {
				take(i, s.ReceivedMS[i], (station+1)%w.Stations)
			}
			for _, again := range s.Repeats[0] {
				take(again.Index, again.ReceivedMS, station)
			}
			done(s.Readings)
		}
	}
}

// make queues each second's readings, two seconds ahead.
func (d *depot) make(ctx context.Context) {
	source := d.source()
	var making sync.WaitGroup
	defer making.Wait()
	for second := d.start(); second < d.start()+reading.Second(d.Seconds) && load.SleepUntil(ctx, instant(second-2)); second++ {
		making.Go(func() {
			made := map[sending]*queue{}
			d.eachCopy(source, second, func(batch []reading.Reading, index int32, receivedMS int64, in sending) {
				q := d.queueIn(made, in)
				q.readings = append(q.readings, batch[index])
				q.byTicksWaited[(in.atMS-1-receivedMS)/tickMS]++
			}, func([]reading.Reading) {})
			d.mu.Lock()
			defer d.mu.Unlock()
			for in, some := range made {
				q := d.queueIn(d.queued, in)
				q.readings = append(q.readings, some.readings...)
				for ticks, n := range some.byTicksWaited {
					q.byTicksWaited[ticks] += n
				}
			}
		})
	}
}

func (d *depot) queueIn(all map[sending]*queue, in sending) *queue {
	q := all[in]
	if q == nil {
		q = &queue{byTicksWaited: make([]int, d.SendMS/tickMS)}
		all[in] = q
	}
	return q
}

// sendLate is send for a station of depot. Readings that are made too late for their record are never sent, and so show as miscounts.
func (f *feeds) sendLate(ctx context.Context, client *kgo.Client, station int) error {
	for next := f.sendingOf(station, time.Now().UnixMilli()); ; next.atMS += int64(f.SendMS) {
		if !load.SleepUntil(ctx, time.UnixMilli(next.atMS-tickMS)) {
			return ctx.Err()
		}
		f.depot.mu.Lock()
		q := f.depot.queueIn(f.depot.queued, next)
		delete(f.depot.queued, next)
		f.depot.mu.Unlock()
		record := &kgo.Record{Partition: int32(station % f.Partitions), Value: encodeLate(next, int64(f.SendMS), q.readings)}
		load.SleepUntil(ctx, time.UnixMilli(next.atMS))
		client.Produce(ctx, record, f.note(next.atMS, q.byTicksWaited))
	}
}

// encodeLate is encode for depot.
func encodeLate(s sending, period int64, readings []reading.Reading) []byte {
	le, n := binary.LittleEndian, len(readings)
	record := make([]byte, 12+22*n)
	le.PutUint32(record, uint32(s.station))
	le.PutUint32(record[4:], uint32(sending{atMS: s.atMS + period}.arrival()-1))
	le.PutUint32(record[8:], uint32(s.arrival()))
	columns := record[12:]
	for i, r := range readings {
		le.PutUint64(columns[8*i:], r.Vehicle)
		le.PutUint32(columns[8*n+4*i:], uint32(r.Time-s.arrival().Millis()))
		le.PutUint32(columns[12*n+4*i:], uint32(r.Position.X))
		le.PutUint32(columns[16*n+4*i:], uint32(r.Position.Y))
		le.PutUint16(columns[20*n+2*i:], uint16(r.Speed))
	}
	return record
}

// lateTruth gives the checker each reading of a second once, with the first cut-off that must count it.
func (w *workload) lateTruth() func(int64, func([]client.Reading, audit.CountedFrom)) {
	source, times := w.source(), audit.TimesOf(graceMS, w.lateS)
	return func(unix int64, take func([]client.Reading, audit.CountedFrom)) {
		second := reading.Second(unix)
		var ages []reading.Second
		w.eachCopy(source, second, func(_ []reading.Reading, index int32, _ int64, in sending) {
			if age := max(0, in.arrival()-second); int(index) == len(ages) {
				ages = append(ages, age)
			} else {
				ages[index] = min(ages[index], age)
			}
		}, func(batch []reading.Reading) {
			for i, age := range ages {
				take(batch[i:i+1], times.After((second+1).Millis(), int64(age)))
			}
			ages = ages[:0]
		})
	}
}
