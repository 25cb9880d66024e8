// Package notary stands in for certificates in simulations. Its signatures are quick and repeatable, and prove nothing outside a test.
package notary

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// Of is the trust.Notary of the node that it names.
type Of string

// Sign implements trust.Notary.
func (n Of) Sign(statement string) []byte {
	return fmt.Appendf(nil, "%s %08x", n, crc32.ChecksumIEEE([]byte(statement)))
}

// Signer implements trust.Notary.
func (Of) Signer(statement string, signature []byte) string {
	if name, _, _ := strings.Cut(string(signature), " "); string(Of(name).Sign(statement)) == string(signature) {
		return name
	}
	return ""
}
