package main

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/reading"
)

// An answer is what the job said about one window.
type answer struct {
	came   bool
	took   time.Duration // from the window's end, or from the end of its query's wait
	count  uint64
	speeds [4]reading.Speed
}

// An audience keeps the answers to all windows that end in a run.
type audience struct {
	*workload

	mu            sync.Mutex
	answers       [][]answer    // by seconds from the start to the window's end, and by query
	lastWait      time.Duration // of any answer, in the run or before it
	repeated      int           // answers that came again
	contradictory int           // of those, the ones that differed from the first
}

func newAudience(w *workload) *audience {
	a := &audience{workload: w, answers: make([][]answer, w.Seconds+1)}
	for offset := range a.answers {
		a.answers[offset] = make([]answer, w.Queries)
	}
	return a
}

func (a *audience) due(offset, query int) bool {
	return 0 < offset && offset+a.wait(query) <= a.Seconds && (int(a.start())+offset)%a.queries[query].Refresh == 0
}

// prompt reports whether the job is answering, and has caught up.
func (a *audience) prompt() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return 0 < a.lastWait && a.lastWait < time.Second
}

// complete reports whether the answers to the run's last windows have come.
func (a *audience) complete() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for query, got := range a.answers[a.Seconds] {
		if !got.came && a.due(a.Seconds, query) {
			return false
		}
	}
	return true
}

// listen takes answers from Kafka until ctx ends.
func (a *audience) listen(ctx context.Context, brokers kgo.Opt) error {
	client, err := kgo.NewClient(brokers, kgo.ConsumeTopics("answers"), kgo.MetadataMinAge(250*time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }))
	if err != nil {
		return err
	}
	defer client.Close()
	for ctx.Err() == nil {
		for _, record := range client.PollFetches(ctx).Records() {
			for one := range slices.Chunk(record.Value, 24) {
				a.take(one)
			}
		}
	}
	return ctx.Err()
}

func (a *audience) take(record []byte) {
	query, end := int(binary.LittleEndian.Uint32(record)), reading.Second(binary.LittleEndian.Uint32(record[4:]))
	got := answer{came: true, took: time.Since(instant(end + reading.Second(a.wait(query)))), count: binary.LittleEndian.Uint64(record[8:])}
	for i := range got.speeds {
		got.speeds[i] = reading.Speed(binary.LittleEndian.Uint16(record[16+2*i:]))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastWait = got.took
	offset := int(end - a.start())
	if !a.due(offset, query) {
		return
	}
	first := &a.answers[offset][query]
	if !first.came {
		*first = got
		return
	}
	a.repeated++
	if first.count != got.count || first.speeds != got.speeds {
		a.contradictory++
	}
}
