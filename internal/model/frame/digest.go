package frame

import "crypto/sha256"

// A frame names no vehicles. Where there are later graces, stations also keep what arrived in each second, and one digest must prove both.
// So they keep such a second's first frame with a trailer, which is a hash of those arrivals. Without later graces, one has
// a trailer if a later term than the first has added readings. Mergers ignore it.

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

// mayEndWith reports whether some bytes may follow the frame's columns.
func (f *Frame) mayEndWith(rest []byte) bool {
	return len(rest) == 0 || len(rest) == trailerSize && f.Delay == 0
}
