package client

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/track"
)

// Unequal describes a feed in which vehicles that report often outweigh the others. It prints as a sentence.
type Unequal = track.Unequal

// Unequal returns nil unless the readings that the sender was given are of such a feed. A [Thinner] mends that.
func (s *Sender) Unequal() *Unequal { return s.intervals.Unequal() }

// A Thinner keeps one reading of each vehicle in each interval, so that all weigh alike. It is safe for concurrent use.
// All of a vehicle's readings must pass through the same one.
type Thinner struct{ thinner track.Thinner }

// NewThinner returns a Thinner for an interval, such as the interval that [Unequal] reports.
func NewThinner(every time.Duration) *Thinner { return &Thinner{thinner: track.Thinner{Every: every}} }

// Keep returns the readings to send. It does not change them, and they may be minutes out of order.
func (t *Thinner) Keep(readings []Reading) []Reading {
	return t.thinner.Keep(slices.Clone(readings), time.Now().UnixMilli(), 0)
}
