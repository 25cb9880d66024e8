package gtfs

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// A probation holds a bridge's first readings, since it takes a vehicle's second report to show that its speed is not in m/s.
type probation struct {
	began time.Time // when a vehicle that can be followed first stated a speed
	over  bool
	held  []reading.Reading
}

// vet returns the readings that are to be sent now. It holds those that stand too, since by themselves they would look like a jam.
func (b *Bridge) vet(readings []reading.Reading, poll *Poll) []reading.Reading {
	p := &b.probation
	if p.over || p.began.IsZero() || b.MPSPerUnit != 0 || b.TrustSpeeds {
		return readings
	}
	if b.pace.overstatesSpeeds() {
		poll.Skipped[WrongUnit] += len(p.held)
		p.held = nil
	}
	p.over = !b.pace.doubtsUnit(len(b.vehicles)) || time.Since(p.began) > track.MaxStepMS*time.Millisecond || len(p.held) > maxUnacked
	p.held = append(p.held, readings...)
	readings = b.release(0)
	poll.Held = len(p.held)
	return readings
}

// Flush sends the readings that are held, since the feed may have moved on before another bridge starts. Call it after the last poll.
func (b *Bridge) Flush(ctx context.Context) error {
	b.probation.over = true
	if held := b.release(0); len(held) > 0 {
		if _, err := b.Send(ctx, held); err != nil {
			return fmt.Errorf("sending the %d reports that were held: %w", len(held), err)
		}
	}
	return nil
}

// release returns the readings that cannot be held until the next poll, if that is put off by so long.
func (b *Bridge) release(delay time.Duration) (due []reading.Reading) {
	p := &b.probation
	if len(p.held) == 0 {
		return nil
	}
	var age time.Duration
	if !p.over && b.MayHold != nil {
		age = b.MayHold() - delay
	}
	oldest := time.Now().Add(-age).UnixMilli()
	p.held = slices.DeleteFunc(p.held, func(r reading.Reading) bool {
		isDue := age <= 0 || r.Time < oldest
		if isDue {
			due = append(due, r)
		}
		return isDue
	})
	return due
}
