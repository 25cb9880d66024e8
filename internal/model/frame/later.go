package frame

import (
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Graces holds a frame's late_s, in the layout in which 0.9.0 stored its later graces. The zero value is for a city without late readings.
type Graces struct {
	Later []reading.Second // the group's late_s, or in a frame of 0.9.0 the delay of each later grace

	// Delay is not 0 in a later frame of 0.9.0, which has the readings that were saved in that grace. Only package ladder reads such frames.
	Delay reading.Second
	// Quiet marks a later frame without readings, which lists nothing.
	Quiet bool
}

// none reports whether it is the zero value, which a frame's encoding leaves out.
func (g *Graces) none() bool { return g.Delay == 0 && len(g.Later) == 0 && !g.Quiet }

// append adds the encoding to b: the delay, whether it is quiet, the number of later graces and each one's delay. Each takes two bytes.
func (g *Graces) append(b []byte) []byte {
	var quiet uint16
	if g.Quiet {
		quiet = 1
	}
	b = le.AppendUint16(le.AppendUint16(le.AppendUint16(b, uint16(g.Delay)), quiet), uint16(len(g.Later)))
	for _, delay := range g.Later {
		b = le.AppendUint16(b, uint16(delay))
	}
	return b
}

// gracesSize returns the length of the encoding at the start of b, which may be longer than b.
func gracesSize(b []byte) int {
	const fixed = 6
	if len(b) < fixed {
		return fixed
	}
	return fixed + 2*int(le.Uint16(b[4:]))
}

func readGraces(b []byte) (g Graces, err error) {
	g.Delay, g.Quiet = reading.Second(le.Uint16(b)), le.Uint16(b[2:]) != 0
	g.Later = slices.Grow(g.Later, len(b[6:])/2)
	for delay := range slices.Chunk(b[6:], 2) {
		g.Later = append(g.Later, reading.Second(le.Uint16(delay)))
	}
	if g.none() || le.Uint16(b[2:]) > 1 || len(g.Later) > mostLater {
		return g, errors.New("frame has a malformed list of graces")
	}
	return g, nil
}

// checkQuiet refuses a quiet frame that is not what Quiet says.
func (f *Frame) checkQuiet() error {
	if f.Quiet && (f.Delay == 0 || len(f.Shares)+len(f.Transfers) > 0) {
		return errors.New("frame is quiet, but is of the first grace or lists some cells")
	}
	return nil
}

// mostLater is how many later graces 0.9.0 allowed.
const mostLater = 6
