// Package sketch counts readings by speed, with an exact total and an exact tally of rank error.
package sketch

import "github.com/gridline/gridline/internal/reading"

// A Pane is an immutable sketch of some readings: 16 bytes and what they point to. The zero Pane is empty.
type Pane struct{ data string }

// Count is the exact number of readings.
func (p Pane) Count() uint64 { panic("unwritten") }

// Size is the length of the pane's encoding, and about the memory that it takes.
func (p Pane) Size() int { return len(p.data) }

// Within reports whether the pane's error is small enough for a query with this bound.
func (p Pane) Within(epsilon float64) bool { panic("unwritten") }

// Append adds the pane's encoding to b. Panes can be laid end to end.
func (p Pane) Append(b []byte) []byte { panic("unwritten") }

// ReadPane checks and copies the first pane in b, and returns the bytes after it.
func ReadPane(b []byte) (p Pane, rest []byte, err error) { panic("unwritten") }

// Merge returns one pane for the readings of all, thinned as far as epsilon still allows.
func Merge(epsilon float64, panes ...Pane) Pane { panic("unwritten") }

// A Window is a sum of panes. The zero Window is empty. It is not safe for concurrent use.
type Window struct{}

// Add counts a pane's readings.
func (w *Window) Add(p Pane) { panic("unwritten") }

// Subtract takes away a pane that was added.
func (w *Window) Subtract(p Pane) { panic("unwritten") }

// Reset empties the window.
func (w *Window) Reset() { panic("unwritten") }

// Count is the exact number of readings.
func (w *Window) Count() uint64 { panic("unwritten") }

// Error is the rank error proved for every quantile. It is at most any epsilon that all the panes are within.
func (w *Window) Error() float64 { panic("unwritten") }

// A Value is a percentile, with a band that holds the exact one. It converts to answer.Value.
type Value struct{ Speed, Low, High reading.Speed }

// Quantile answers for q from 0 to 1. The window must not be empty.
func (w *Window) Quantile(q float64) Value { panic("unwritten") }
