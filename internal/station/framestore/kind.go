package framestore

import (
	"cmp"
	"crypto/sha256"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Series is a group's frames, its arrivals, or the later frames that 0.9.0 made for one grace. Later frames are kept under
// their due seconds, so that all series of a group grow and expire together. Each series is repaired and handed off by itself.
type Series = wire.Series

func compareSeries(a, b Series) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Delay, b.Delay))
}

// A Kind is what a store holds: either Frames, or a group's arrivals, which are kept in the same way but not for as long.
type Kind interface {
	// Peek returns the series and the due second, and false if the bytes are not of this kind.
	Peek(encoded []byte) (Series, reading.Second, bool)
	// Digest returns what a Chain would have for some bytes from another station, and false if they are malformed.
	Digest(encoded []byte) ([sha256.Size]byte, bool)
	// Compress appends to dst the form in which the bytes are kept, and Decompress undoes that.
	Compress(dst, encoded []byte) ([]byte, error)
	Decompress(dst, compressed []byte) ([]byte, error)
	// Delays names the series that a group has, given the delays of the later graces that it had under 0.9.0.
	Delays(_ schedule.Schedule, old []reading.Second) []reading.Second
	// Kept returns for how many seconds the store's contents are needed, and for how many more they are kept.
	Kept(schedule.Schedule) (needed, margin reading.Second)
}

// Margin is how many seconds frames outlive the retention, so that a window
// as long as the retention is still there when it has been backfilled.
const Margin = 120

// Frames is the Kind of the store of frames.
var Frames Kind = frames{}

type frames struct{}

func (frames) Peek(encoded []byte) (Series, reading.Second, bool) {
	group, second, ok := frame.Peek(encoded)
	delay := frame.PeekDelay(encoded)
	return Series{Group: group, Delay: delay}, second + delay, ok
}

func (frames) Digest(encoded []byte) ([sha256.Size]byte, bool) {
	_, err := frame.Decode(encoded)
	digest, _ := frame.Digest(encoded)
	return digest, err == nil
}

func (frames) Compress(dst, encoded []byte) ([]byte, error) { return frame.Compress(dst, encoded) }

func (frames) Decompress(dst, compressed []byte) ([]byte, error) {
	return frame.Decompress(dst, compressed)
}

func (frames) Delays(_ schedule.Schedule, old []reading.Second) []reading.Second {
	return append([]reading.Second{0}, old...)
}

func (frames) Kept(s schedule.Schedule) (needed, margin reading.Second) { return s.Retention(), Margin }
