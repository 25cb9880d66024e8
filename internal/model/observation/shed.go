package observation

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Shed is what a later second's frames say that they lack of an area's delayed readings. Either those of one second were turned away
// for lack of room, or those of a Run of seconds may have been kept away by an outage or a silent feeder.
type Shed struct {
	_          struct{} `cbor:",toarray"`
	Second     reading.Second
	Unobserved float64 // in cells, in each second
	Refusals   Refusals
	Run        *Run `cbor:"-"` // or nil
}

// A Run extends a Shed to further seconds.
type Run struct {
	_      struct{} `cbor:",toarray"`
	End    reading.Second
	Silent []city.StationID // in order
}

// End returns the second after the last that it is about.
func (s *Shed) End() reading.Second {
	if s.Run != nil {
		return s.Run.End
	}
	return s.Second + 1
}

// FactsIn returns what it adds to the facts about the seconds from one up to another.
func (s *Shed) FactsIn(from, to reading.Second) (f Facts) {
	seconds := min(to, s.End()) - max(from, s.Second)
	if seconds <= 0 {
		return f
	}
	f.Unobserved, f.Refusals = s.Unobserved*float64(seconds), s.Refusals
	if s.Run != nil {
		f.Silent = s.Run.Silent
	}
	return f
}

// A Shed without a Run is sent as three positions, which cluster version 9 can read. Only later frames have runs.
type (
	shedOfSecond Shed
	shedOfRun    struct {
		_          struct{} `cbor:",toarray"`
		Second     reading.Second
		Unobserved float64
		Refusals   Refusals
		Run        Run
	}
)

// MarshalCBOR implements cbor.Marshaler.
func (s Shed) MarshalCBOR() ([]byte, error) {
	if s.Run == nil {
		return cbor.Marshal(shedOfSecond(s))
	}
	return cbor.Marshal(shedOfRun{Second: s.Second, Unobserved: s.Unobserved, Refusals: s.Refusals, Run: *s.Run})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Shed) UnmarshalCBOR(b []byte) error {
	const arrayOfFour = 0x84
	if b[0] != arrayOfFour {
		s.Run = nil
		return cbor.Unmarshal(b, (*shedOfSecond)(s))
	}
	var long shedOfRun
	err := cbor.Unmarshal(b, &long)
	*s = Shed{Second: long.Second, Unobserved: long.Unobserved, Refusals: long.Refusals, Run: &long.Run}
	return err
}
