package form

import (
	"encoding/binary"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/frame"
)

// Delayed readings are sent exactly in every form. They are spread over many seconds, so a pane for each second would be no smaller. A
// packed frame that has any is preceded by delayedMark, a length, and a compressed frame of those readings alone.
const delayedMark = 0xf4

// packDelayed returns the delayed readings in the form in which they precede a packed frame. It compresses them itself unless compressed is given.
func packDelayed(f *frame.Frame, compressed []byte) []byte {
	if len(compressed)+len(f.Delayed)+len(f.ShedDelayed) == 0 {
		return nil
	}
	if len(compressed) == 0 {
		delayed := frame.Frame{Delayed: f.Delayed, Observation: frame.Observation{ShedDelayed: f.ShedDelayed}}
		compressed, _ = frame.Compress(nil, delayed.Encode()) // f has been checked
	}
	return append(binary.AppendUvarint([]byte{delayedMark}, uint64(len(compressed))), compressed...)
}

// unpackDelayed gives a frame what packDelayed put at the start of b, and returns the packed frame that follows.
func unpackDelayed(b []byte, f *frame.Frame) (packed []byte, _ error) {
	if b[0] != delayedMark {
		return b, nil
	}
	r := bitpack.Reader{Rest: b[1:]}
	compressed := r.Bytes(int(min(r.Uvarint(), uint64(len(b)))))
	if r.Err != nil || len(r.Rest) == 0 || r.Rest[0] != packedMark {
		return nil, bitpack.ErrMalformed
	}
	plain, err := frame.Decompress(nil, compressed)
	if err != nil {
		return nil, err
	}
	delayed, err := frame.Decode(plain)
	f.Delayed, f.ShedDelayed = delayed.Delayed, delayed.ShedDelayed
	return r.Rest, err
}
