package answer

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Every merger and gateway keeps five minutes of answers in the form that they are sent in, so that form is small: about 20 bytes for a street's.
//
// A batch is answers one after another. Each has a header, which names its window, and then its figures.

// The header begins with the length of the figures, above these flags.
const (
	keyIsStep  = 1 << iota // from the key before
	endRepeats             // so it is left out
	headerBits = iota
)

// The figures begin with a byte that has the status, below these flags.
const (
	mayGrow = 8 << iota
	hasObservation
	hasError // and bands
	hasShares
	hasFlow

	statusMask = mayGrow - 1
)

var le = binary.LittleEndian

var errMalformed = errors.New("malformed answer")

// A Packed is an answer whose figures are still encoded.
type Packed struct {
	Query   uint64
	End     reading.Second
	Figures []byte
}

// Append adds the answer to a batch.
func (a *Answer) Append(batch []byte) []byte {
	var room [64]byte
	p := Packed{a.Query, a.End, a.appendFigures(room[:0])}
	return p.AppendAfter(batch, nil)
}

// AppendAfter adds the answer to a batch. That takes fewer bytes if the batch's last answer is given.
func (p *Packed) AppendAfter(b []byte, last *Packed) []byte {
	header := uint64(len(p.Figures)) << headerBits
	if last != nil && last.End == p.End {
		header |= endRepeats
	}
	if last != nil {
		b = binary.AppendVarint(binary.AppendUvarint(b, header|keyIsStep), int64(p.Query-last.Query))
	} else {
		b = binary.AppendUvarint(binary.AppendUvarint(b, header), p.Query)
	}
	if header&endRepeats == 0 {
		b = binary.AppendUvarint(b, uint64(p.End))
	}
	return append(b, p.Figures...)
}

// Next decodes into p the first answer in the rest of its batch, and returns the bytes after that answer.
func (p *Packed) Next(rest []byte) ([]byte, error) {
	r := reader{rest: rest}
	header, key := r.number(), r.number()
	if header&keyIsStep != 0 {
		key = p.Query + (key>>1 ^ -(key & 1))
	}
	p.Query = key
	if header&endRepeats == 0 {
		p.End = reading.Second(r.number())
	}
	length := header >> headerBits
	if r.bad || length > uint64(len(r.rest)) {
		return nil, errMalformed
	}
	p.Figures = r.rest[:length]
	return r.rest[length:], nil
}

func (a *Answer) flags() (flags byte) {
	if a.MayGrow {
		flags |= mayGrow
	}
	if a.Complete() && !a.LacksNothing() {
		flags |= hasObservation
	}
	if a.Error != 0 || slices.ContainsFunc(a.Values, func(v Value) bool { return v.Low != v.Speed || v.High != v.Speed }) {
		flags |= hasError
	}
	if len(a.Above) > 0 {
		flags |= hasShares
	}
	if a.Flow != (Flow{}) {
		flags |= hasFlow
	}
	return flags
}

func (a *Answer) appendFigures(b []byte) []byte {
	flags := a.flags()
	b = append(b, byte(a.Status)|flags)
	if flags&hasObservation != 0 {
		b = binary.AppendUvarint(b, uint64(Unobserved(a.Observed)))
		b = binary.AppendUvarint(binary.AppendUvarint(b, a.Refused), uint64(a.SilentStations))
		b = binary.AppendUvarint(binary.AppendUvarint(b, a.Unjudged.Heading), a.Unjudged.Class)
	}
	if flags&hasFlow != 0 {
		b = a.Flow.Append(b)
	}
	switch a.Status {
	case OK:
		return a.appendSpeeds(binary.AppendUvarint(binary.AppendUvarint(b, a.Count), a.Standing), flags)
	case Empty:
		b = binary.AppendUvarint(binary.AppendUvarint(b, a.Count), a.Standing)
	case Incomplete:
		b = le.AppendUint64(b, math.Float64bits(a.Covered))
		b = binary.AppendUvarint(b, uint64(len(a.Missing)))
		for _, id := range a.Missing {
			b = binary.AppendUvarint(b, uint64(uint32(id)))
		}
	case Skipped:
		b = append(b, byte(a.Shortage))
	}
	return b
}

// Append encodes a flow, which has the fields of one of two kinds of window. The low bit of its first number says which.
func (f *Flow) Append(b []byte) []byte {
	if f.Settling > 0 {
		n := uint64(f.Settling)<<2 | 1
		if f.Lagging {
			n |= 2
		}
		return binary.AppendUvarint(b, n)
	}
	var hasFleet uint64
	if f.Fleet != (Fleet{}) {
		hasFleet = 1
	}
	for _, n := range [...]uint64{uint64(f.After) << 1, uint64(f.Before), uint64(f.Newest), uint64(f.MeanByTime), f.Stop.Count<<1 | hasFleet} {
		b = binary.AppendUvarint(b, n)
	}
	if f.Stop.Count > 0 {
		b = binary.AppendUvarint(b, uint64(f.Stop.MeanAside))
	}
	if hasFleet != 0 {
		b = f.Fleet.append(b)
	}
	return b
}

// Read decodes into f what Append wrote, and returns the bytes after it.
func (f *Flow) Read(b []byte) ([]byte, error) {
	r := reader{rest: b}
	*f = r.flow()
	if r.bad {
		return nil, errMalformed
	}
	return r.rest, nil
}

func (r *reader) flow() Flow {
	n := uint32(r.number())
	if n&1 != 0 {
		return Flow{Settling: int(n >> 2), Lagging: n&2 != 0 && n>>2 > 0}
	}
	f := Flow{After: int(n >> 1), Before: int(uint32(r.number())), Newest: Mean(r.number()), MeanByTime: Mean(r.number())}
	stopAndFleet := r.number()
	f.Stop.Count = stopAndFleet >> 1
	if f.Stop.Count > 0 {
		f.Stop.MeanAside = Mean(r.number())
	}
	if stopAndFleet&1 != 0 {
		f.Fleet = r.fleet()
	}
	return f
}

func (a *Answer) appendSpeeds(b []byte, flags byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(a.Mean)), uint64(len(a.Values)))
	for _, v := range a.Values {
		b = le.AppendUint16(b, uint16(v.Speed))
		if flags&hasError != 0 {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(v.Speed-v.Low)), uint64(v.High-v.Speed))
		}
	}
	if flags&hasError != 0 {
		b = le.AppendUint64(b, math.Float64bits(a.Error))
	}
	if flags&hasShares != 0 {
		b = binary.AppendUvarint(b, uint64(len(a.Above)))
	}
	for _, share := range a.Above {
		b = le.AppendUint64(b, math.Float64bits(share))
	}
	return b
}

// Unpack sets a to the answer, reusing a's slices. It ignores any bytes after the figures.
func (p *Packed) Unpack(a *Answer) error {
	r := reader{rest: p.Figures}
	a.Reset(p.Query, p.End)
	flags := r.take(1)[0]
	a.Status, a.MayGrow = Status(flags&statusMask), flags&mayGrow != 0
	if a.Complete() {
		a.Observed = 1
	}
	if flags&hasObservation != 0 {
		a.Observed = Observed(uint32(min(r.number(), million)))
		a.Refused, a.SilentStations = r.number(), int(min(r.number(), math.MaxInt32))
		a.Unjudged = reading.Unjudged{Heading: r.number(), Class: r.number()}
	}
	if flags&hasFlow != 0 {
		a.Flow = r.flow()
	}
	switch a.Status {
	case OK:
		a.Count, a.Standing = r.number(), r.number()
		r.speeds(a, flags)
	case Empty:
		a.Count, a.Standing = r.number(), r.number()
	case Incomplete:
		a.Covered = r.float()
		for n := r.number(); n > 0 && !r.bad; n-- {
			a.Missing = append(a.Missing, city.StationID(r.number()))
		}
	case Skipped:
		a.Shortage = Shortage(r.take(1)[0])
	}
	if r.bad || a.Status >= Statuses {
		return errMalformed
	}
	return nil
}

// A reader yields zeros once it has run out of bytes.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) speeds(a *Answer, flags byte) {
	a.Mean = Mean(r.number())
	for n := r.number(); n > 0 && !r.bad; n-- {
		speed := reading.Speed(le.Uint16(r.take(2)))
		v := Value{speed, speed, speed}
		if flags&hasError != 0 {
			v.Low, v.High = speed-reading.Speed(r.number()), speed+reading.Speed(r.number())
		}
		a.Values = append(a.Values, v)
	}
	if flags&hasError != 0 {
		a.Error = r.float()
	}
	if flags&hasShares != 0 {
		for n := r.number(); n > 0 && !r.bad; n-- {
			a.Above = append(a.Above, r.float())
		}
	}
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

func (r *reader) float() float64 { return math.Float64frombits(le.Uint64(r.take(8))) }

func (r *reader) take(n int) []byte {
	if len(r.rest) < n {
		r.bad = true
		return make([]byte, n)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}
