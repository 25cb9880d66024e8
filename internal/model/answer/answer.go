// Package answer is a query's answer for one window, as mergers hand it to gateways.
package answer

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Status is the kind of an answer. Gap notices are made by gateways, for windows that were skipped or never answered.
type Status uint8

const (
	OK Status = iota
	Empty
	Withheld // complete, but over fewer readings than the query's minimum
	Incomplete
	Skipped // the merger had no room for the query

	Statuses = iota
)

// An Answer is about the window of a query that ends at End.
type Answer struct {
	Query  uint64 // the query's key
	End    reading.Second
	Status Status

	// When complete. Package observation says what they mean.
	Observed       float64
	Refused        uint64
	SilentStations int

	MayGrow bool // when complete: a later grace can add to its window, so it is not final

	// When OK or Empty. An empty window has readings if they are weighed by distance, and all stood still.
	Count    uint64
	Standing uint64 // how many of them have speed 0

	// When OK.
	Error  float64 // the rank error proved for every value and share
	Values []Value // one for each of the query's quantiles
	Mean   Mean
	Above  []float64 // for each of the query's thresholds, the share of the weight that is above it

	// When Incomplete.
	Covered float64
	Missing []city.StationID

	// When Skipped.
	Shortage Shortage
}

// Complete reports whether the answer accounts for all of its window.
func (a *Answer) Complete() bool { return a.Status < Incomplete }

// A Value is a percentile, with a band that holds the exact one.
type Value struct{ Speed, Low, High reading.Speed }

// A Mean is a speed in units of 0.001 m/s.
type Mean uint32

// MPS returns the speed in metres a second.
func (m Mean) MPS() float64 { return float64(m) / 1000 }

// Band returns the range that holds the exact value of one of the answer's shares. Shares of 0 and 1 are exact, since the
// least and the greatest speed are.
func (a *Answer) Band(share float64) (low, high float64) {
	if share == 0 || share == 1 {
		return share, share
	}
	return max(share-a.Error, 0), min(share+a.Error, 1)
}

// Reset clears a for another window, and keeps its slices for reuse.
func (a *Answer) Reset(query uint64, end reading.Second) {
	*a = Answer{Query: query, End: end, Values: a.Values[:0], Above: a.Above[:0], Missing: a.Missing[:0]}
}

// WellObserved is the least Observed at which an answer is trusted to describe the road. Below it, an absence of
// readings or of a jam may only reflect an outage.
const WellObserved = 0.9

const million = 1_000_000

// Unobserved converts Observed to the form in which it is sent and stored: 1 - observed, in millionths. Only exactly 1
// gives 0.
func Unobserved(observed float64) uint32 {
	if observed >= 1 {
		return 0
	}
	return max(1, uint32(math.Round((1-max(observed, 0))*million)))
}

// FloorObserved rounds a bound on Observed down to what can be sent, so that it still holds when it arrives.
func FloorObserved(bound float64) float64 { return math.Floor(bound*million) / million }

// Observed is the inverse of Unobserved.
func Observed(unobserved uint32) float64 { return float64(million-unobserved) / million }

const mayGrowFlag = 0x80 // in the byte of the status

var le = binary.LittleEndian

// Append adds the answer's encoding to b. A batch of answers is their encodings, concatenated.
func (a *Answer) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, a.Query)
	b = binary.AppendUvarint(b, uint64(a.End))
	if b = append(b, byte(a.Status)); a.MayGrow {
		b[len(b)-1] |= mayGrowFlag
	}
	if a.Complete() {
		b = binary.AppendUvarint(b, uint64(Unobserved(a.Observed)))
		b = binary.AppendUvarint(binary.AppendUvarint(b, a.Refused), uint64(a.SilentStations))
	}
	switch a.Status {
	case OK:
		b = binary.AppendUvarint(binary.AppendUvarint(b, a.Count), a.Standing)
		b = le.AppendUint64(b, math.Float64bits(a.Error))
		b = binary.AppendUvarint(b, uint64(len(a.Values)))
		for _, v := range a.Values {
			b = le.AppendUint16(le.AppendUint16(le.AppendUint16(b, uint16(v.Speed)), uint16(v.Low)), uint16(v.High))
		}
		b = binary.AppendUvarint(b, uint64(a.Mean))
		b = binary.AppendUvarint(b, uint64(len(a.Above)))
		for _, share := range a.Above {
			b = le.AppendUint64(b, math.Float64bits(share))
		}
	case Empty:
		b = binary.AppendUvarint(binary.AppendUvarint(b, a.Count), a.Standing)
	case Incomplete:
		b = le.AppendUint64(b, math.Float64bits(a.Covered))
		b = binary.AppendUvarint(b, uint64(len(a.Missing)))
		for _, id := range a.Missing {
			b = le.AppendUint32(b, uint32(id))
		}
	case Skipped:
		b = append(b, byte(a.Shortage))
	}
	return b
}

// Read sets a to the first answer in b, reusing a's slices, and returns the bytes after it.
func (a *Answer) Read(b []byte) (rest []byte, err error) {
	r := reader{rest: b}
	a.Reset(r.number(), reading.Second(r.number()))
	status := r.take(1)[0]
	a.Status, a.MayGrow = Status(status&^mayGrowFlag), status&mayGrowFlag != 0
	if a.Complete() {
		a.Observed = Observed(uint32(min(r.number(), million)))
		a.Refused, a.SilentStations = r.number(), int(min(r.number(), math.MaxInt32))
	}
	switch a.Status {
	case OK:
		a.Count, a.Standing = r.number(), r.number()
		a.Error = math.Float64frombits(le.Uint64(r.take(8)))
		for n := r.number(); n > 0 && !r.bad; n-- {
			v := r.take(6)
			a.Values = append(a.Values, Value{reading.Speed(le.Uint16(v)), reading.Speed(le.Uint16(v[2:])), reading.Speed(le.Uint16(v[4:]))})
		}
		a.Mean = Mean(r.number())
		for n := r.number(); n > 0 && !r.bad; n-- {
			a.Above = append(a.Above, math.Float64frombits(le.Uint64(r.take(8))))
		}
	case Empty:
		a.Count, a.Standing = r.number(), r.number()
	case Incomplete:
		a.Covered = math.Float64frombits(le.Uint64(r.take(8)))
		for n := r.number(); n > 0 && !r.bad; n-- {
			a.Missing = append(a.Missing, city.StationID(le.Uint32(r.take(4))))
		}
	case Skipped:
		a.Shortage = Shortage(r.take(1)[0])
	}
	if r.bad || a.Status >= Statuses {
		return nil, errors.New("malformed answer")
	}
	return r.rest, nil
}

// A reader yields zeros once it has run out of bytes.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) number() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.bad = true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) take(n int) []byte {
	if len(r.rest) < n {
		r.bad = true
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}
