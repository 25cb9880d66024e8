package frame

import "crypto/sha256"

// A frame names no vehicles. In a city with late readings, stations also keep each second's arrivals, which do, and one digest must prove
// both. So a station keeps such a frame with a trailer, which is a hash of those arrivals. In other cities a frame has a trailer only if a
// term after the epoch's first has added readings to it. Mergers ignore the trailer.

const trailerSize = sha256.Size

// Digest returns a hash of all that an encoded frame says, and false if the bytes are no frame.
func Digest(encoded []byte) (digest [sha256.Size]byte, ok bool) {
	digest, _, ok = Digests(encoded)
	return digest, ok
}

// Digests also returns the digest that the frame would have without its trailer.
func Digests(encoded []byte) (digest, bare [sha256.Size]byte, ok bool) {
	buffer := newShareBuffer()
	defer buffer.release()
	_, trailer, err := openWithTrailer(encoded, buffer)
	if err != nil {
		return digest, bare, false
	}
	bare = sha256.Sum256(encoded[:len(encoded)-len(trailer)])
	if len(trailer) == 0 {
		return bare, bare, true
	}
	return JoinDigests(bare, [trailerSize]byte(trailer)), bare, true
}

// JoinDigests returns the digest that a frame has with a trailer, given the one that it has without.
func JoinDigests(plain, trailer [sha256.Size]byte) [sha256.Size]byte {
	return sha256.Sum256(append(plain[:], trailer[:]...))
}

// mayEndWith reports whether the bytes after the frame's columns are allowed: none, or a trailer. A later frame of 0.9.0 has no trailer.
func (f *Frame) mayEndWith(rest []byte) bool {
	return len(rest) == 0 || len(rest) == trailerSize && f.Delay == 0
}
