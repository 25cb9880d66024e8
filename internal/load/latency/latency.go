// Package latency is a histogram of waiting times, including waits that never end.
package latency

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// A Histogram counts waits by their milliseconds, rounded up to three significant digits, so that no
// percentile is ever understated. It must be made before use.
type Histogram map[uint32]uint64

const never = math.MaxUint32

// Add counts n equal waits.
func (h Histogram) Add(wait time.Duration, n int) {
	if n <= 0 {
		return
	}
	ms, step := uint32((max(0, wait)+time.Millisecond-1)/time.Millisecond), uint32(1)
	for ms > 1000*step {
		step *= 10
	}
	h[(ms+step-1)/step*step] += uint64(n)
}

// AddEndless counts n waits that never ended.
func (h Histogram) AddEndless(n int) {
	if n > 0 {
		h[never] += uint64(n)
	}
}

// Merge adds the waits of another histogram.
func (h Histogram) Merge(other Histogram) {
	for ms, n := range other {
		h[ms] += n
	}
}

// Within counts the waits that took no longer than a limit.
func (h Histogram) Within(limit time.Duration) (count uint64) {
	for ms, n := range h {
		if int64(ms) <= limit.Milliseconds() {
			count += n
		}
	}
	return count
}

// A Summary is the nearest-rank percentiles of some waits. With no waits they are 0.
type Summary struct {
	P50     Millis `json:"p50"`
	P99     Millis `json:"p99"`
	P999    Millis `json:"p999"`
	Max     Millis `json:"max"`
	Count   uint64 `json:"count"`
	Endless uint64 `json:"endless"`
}

// Summary returns the histogram's percentiles.
func (h Histogram) Summary() Summary {
	s := Summary{Endless: h[never]}
	for _, n := range h {
		s.Count += n
	}
	passed := uint64(0)
	for _, ms := range slices.Sorted(maps.Keys(h)) {
		for thousandths, percentile := range map[uint64]*Millis{500: &s.P50, 990: &s.P99, 999: &s.P999, 1000: &s.Max} {
			if passed*1000 < s.Count*thousandths {
				*percentile = Millis(ms)
			}
		}
		passed += h[ms]
	}
	return s
}

// Millis is a wait in milliseconds. In JSON an endless one is null.
type Millis uint32

// Endless is a wait that never ended.
const Endless Millis = never

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Endless {
		return []byte("null"), nil
	}
	return json.Marshal(uint32(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = Endless
	return json.Unmarshal(text, (*uint32)(m))
}

func (m Millis) String() string {
	if m == Endless {
		return "never"
	}
	return fmt.Sprintf("%d ms", uint32(m))
}
