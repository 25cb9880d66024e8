package epoch

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Hash is a SHA-256.
type Hash [sha256.Size]byte

// A Link is the head of an epoch's hash chain, as of a sealed second.
type Link struct {
	Second reading.Second
	Head   Hash
}

// Origin returns the link that comes before an epoch's first second.
func Origin(first reading.Second) Link { return Link{Second: first - 1} }

// Next returns the link of the following second, which was sealed with a digest.
func (l Link) Next(digest Hash) Link {
	b := make([]byte, 0, 2*sha256.Size+8)
	b = binary.LittleEndian.AppendUint64(b, uint64(l.Second+1))
	return Link{l.Second + 1, sha256.Sum256(append(append(b, l.Head[:]...), digest[:]...))}
}
