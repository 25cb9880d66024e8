package main

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	batchMS = 50
	// batches is how many a second's readings are spread over, the radio's delay included.
	batches = (1000 + traffic.MaxDelay) / batchMS
	// sealBatch is the one in whose turn a second is declared complete.
	sealBatch = int(time.Second+grace)/int(batchMS*time.Millisecond) - 1
)

// A batch is readings of one second, column by column.
type batch struct{ vehicles, times, xs, ys, speeds []byte }

func (b *batch) add(r *reading.Reading) {
	b.vehicles = binary.LittleEndian.AppendUint64(b.vehicles, r.Vehicle)
	b.times = binary.LittleEndian.AppendUint64(b.times, uint64(r.Time))
	b.xs = binary.LittleEndian.AppendUint32(b.xs, uint32(r.Position.X))
	b.ys = binary.LittleEndian.AppendUint32(b.ys, uint32(r.Position.Y))
	b.speeds = binary.LittleEndian.AppendUint16(b.speeds, uint16(r.Speed))
}

// appendTo encodes the batch and empties it. An empty one, which would read as a seal, is left out.
func (b *batch) appendTo(message []byte, second reading.Second) []byte {
	if len(b.speeds) > 0 {
		message = appendHeader(message, second, len(b.speeds)/2)
	}
	for _, column := range []*[]byte{&b.vehicles, &b.times, &b.xs, &b.ys, &b.speeds} {
		message, *column = append(message, *column...), (*column)[:0]
	}
	return message
}

func appendHeader(message []byte, second reading.Second, count int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(message, uint32(second)), uint32(count))
}

// send plays the traffic in real time, until the run ends or the peer hangs up. A peer that
// reads slowly holds it up, which is charged to the peer: latency counts from a window's end.
func (w *workload) send(ctx context.Context, to io.Writer, start reading.Second) {
	const turns = 1000 / batchMS
	prepared := make(chan *[batches]batch)
	go w.prepare(ctx, prepared, start)
	var previous, current *[batches]batch
	var message []byte
	for second := start; second <= start+reading.Second(w.Seconds); second++ {
		previous, current = current, <-prepared
		for turn := range turns {
			message = message[:0]
			if late := turns + turn; previous != nil && late < batches {
				message = previous[late].appendTo(message, second-1)
			} else if previous != nil && late == sealBatch {
				message = appendHeader(message, second-1, 0)
			}
			if current != nil {
				message = current[turn].appendTo(message, second)
			}
			load.SleepUntil(ctx, instant(second).Add(time.Duration(turn+1)*batchMS*time.Millisecond))
			if _, err := to.Write(message); err != nil {
				return
			}
		}
	}
}

// prepare deals each second's readings into batches by when they are heard, a second ahead of the sender.
// The sender holds two seconds at a time, so of four buffers one is always free.
func (w *workload) prepare(ctx context.Context, prepared chan<- *[batches]batch, start reading.Second) {
	defer close(prepared)
	var buffers [4][batches]batch
	var reports []traffic.Reception
	for i := range w.Seconds {
		second, dealt := start+reading.Second(i), &buffers[i%len(buffers)]
		for station := range w.Stations {
			reports = w.model.Received(reports[:0], station, second, 0)
			for j := range reports {
				r := &reports[j]
				dealt[(r.Time-second.Millis()+int64(r.Delay))/batchMS].add(&r.Reading)
			}
		}
		select {
		case prepared <- dealt:
		case <-ctx.Done():
			return
		}
	}
}
