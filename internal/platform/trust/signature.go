package trust

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/asn1"
	"slices"
	"time"
)

// A connection proves only who is talking. What one node says of another, such as its latest run, could be invented by a
// stolen station. So the node that knows signs the statement, and whoever repeats it must repeat the signature too.

// A Notary signs statements in one node's name, and checks those of others. Without TLS there are no names to prove, and a node has none.
type Notary interface {
	// Sign returns a signature that any node of the same authority can check.
	Sign(statement string) []byte
	// Signer returns the name of the node that has signed a statement, or none.
	Signer(statement string, signature []byte) string
}

// preamble sets statements apart from all else that a key signs. It is longer than the part of a TLS handshake that a client can choose.
const preamble = "A node of a Gridline cluster makes the following statement, for others to repeat:\n"

// maxSignature allows for a chain of several large certificates. Nodes save others' signatures, so there must be a limit.
const maxSignature = 16 << 10

// A signature carries its certificate, so that it can be checked after that has been renewed.
type signature struct{ Chain, Value []byte }

var algorithms = map[x509.PublicKeyAlgorithm]struct {
	signature x509.SignatureAlgorithm
	hash      crypto.Hash
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSA, crypto.SHA256},
	x509.Ed25519: {x509.PureEd25519, 0},
}

// Sign implements Notary. It returns nil if the key cannot sign, which Load rules out.
func (id *Identity) Sign(statement string) []byte {
	hash := algorithms[id.own.Leaf.PublicKeyAlgorithm].hash
	value, err := crypto.SignMessage(id.own.PrivateKey.(crypto.Signer), rand.Reader, []byte(preamble+statement), hash)
	if err != nil {
		return nil
	}
	encoded, _ := asn1.Marshal(signature{slices.Concat(id.own.Certificate...), value})
	return encoded
}

// Signer implements Notary. A signature outlasts its certificate, and no clock is read, so all nodes agree on it at all times.
func (id *Identity) Signer(statement string, encoded []byte) string {
	var s signature
	if _, err := asn1.Unmarshal(encoded, &s); err != nil || len(encoded) > maxSignature {
		return ""
	}
	chain, err := x509.ParseCertificates(s.Chain)
	if err != nil || len(chain) == 0 {
		return ""
	}
	leaf := chain[0]
	if leaf.CheckSignature(algorithms[leaf.PublicKeyAlgorithm].signature, []byte(preamble+statement), s.Value) != nil {
		return ""
	}
	// A certificate may be dated before its authority's, or outlast that.
	middle := leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
	if !slices.ContainsFunc([]time.Time{leaf.NotBefore, middle, leaf.NotAfter}, func(at time.Time) bool { return id.verifyAt(at, chain, nil) == nil }) {
		return ""
	}
	return leaf.Subject.CommonName
}
