package frame

import "crypto/sha256"

// Digest returns a hash of an encoded frame's group, second, shares and transfers, and false if the bytes are no frame.
// It leaves out what the frame says of missed traffic, which a frame that is made again from a log may state differently.
func Digest(encoded []byte) (digest [sha256.Size]byte, ok bool) {
	f, err := open(encoded)
	if err != nil {
		return digest, false
	}
	size := rowSize * (len(f.Shares) + len(f.Transfers))
	for i := range f.Shares {
		size += f.Shares[i].Size()
	}
	h := sha256.New()
	h.Write(encoded[4:headerSize]) // the group, the second and the numbers of rows
	h.Write(encoded[len(encoded)-size:])
	h.Sum(digest[:0])
	return digest, true
}
