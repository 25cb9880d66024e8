package gtfs

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestAStatusThatComesAfterItsPollIsKept(t *testing.T) {
	r, answer := newHarness(t), make(chan struct{})
	var sent atomic.Int64
	r.Wait = time.Millisecond
	r.Send = func(ctx context.Context, readings []reading.Reading) ([]reading.Status, error) {
		sent.Add(int64(len(readings)))
		select {
		case <-answer:
			return make([]reading.Status, len(readings)), nil
		case <-ctx.Done():
			return slices.Repeat([]reading.Status{reading.Unknown}, len(readings)), ctx.Err()
		}
	}
	r.Resend = r.Send
	for second := range uint64(3) {
		if poll, err := r.poll(feedOf(bus("a", noon+second, 53, ten))); err != nil || poll.Statuses["unknown"] != 1 {
			t.Errorf("%+v, %v", poll, err)
		}
	}
	close(answer)
	for saved := 0; saved < 3; {
		poll, _ := r.poll(feedOf())
		saved += poll.Statuses["saved"]
	}
	if sent.Load() != 3 {
		t.Errorf("3 readings were sent as %d", sent.Load())
	}
}

func TestOnlyTheNewestReadingsOfAGroupThatIsDownWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const polls, each = 6, maxUnacked / 4
		back := make(chan struct{})
		send := func(ctx context.Context, readings []reading.Reading) ([]reading.Status, error) {
			statuses := make([]reading.Status, len(readings))
			select {
			case <-back:
			case <-ctx.Done():
				for i, r := range readings {
					if r.Vehicle == 0 {
						statuses[i] = reading.Unknown
					}
				}
			}
			return statuses, ctx.Err()
		}
		b := Bridge{Send: send, Resend: send}
		savedAfter := func(wait time.Duration) (int, error) {
			time.Sleep(wait)
			poll := Poll{Statuses: map[string]int{}}
			err := b.report(&poll, new(delivery))
			return poll.Statuses["saved"], err
		}
		for range polls {
			b.deliver(t.Context(), append(make([]reading.Reading, each), reading.Reading{Vehicle: 1}), true)
			time.Sleep(time.Second)
		}
		if saved, err := savedAfter(sendTimeout); saved != polls || err != nil {
			t.Errorf("%d readings of the other group are saved, with error %v", saved, err)
		}
		if _, err := savedAfter(time.Hour); err == nil {
			t.Error("an hour in which nothing is settled is no error")
		}
		close(back)
		if saved, _ := savedAfter(time.Second); saved != maxUnacked {
			t.Errorf("%d readings are saved once the group is back", saved)
		}
	})
}
