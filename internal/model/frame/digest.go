package frame

import "crypto/sha256"

// Digest returns a hash of all that an encoded frame says, and false if the bytes are no frame.
func Digest(encoded []byte) (digest [sha256.Size]byte, ok bool) {
	if _, err := open(encoded); err != nil {
		return digest, false
	}
	return sha256.Sum256(encoded), true
}
