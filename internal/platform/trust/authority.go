package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	// DefaultValidity is how long a node's certificate is valid. Some browsers accept none over 825 days.
	DefaultValidity = 2 * 365 * 24 * time.Hour
	// A certificate is valid from this long before it was made, for a node whose clock is behind.
	backdating = 48 * time.Hour
)

// A pair is a certificate and its key, in PEM.
type pair struct{ cert, key []byte }

func newAuthority() (pair, error) {
	return sign(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Gridline authority " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}, authorityValidity, nil)
}

// issue makes the certificate of a node that clients reach at some hosts.
func issue(authority *tls.Certificate, name string, hosts []string, validity time.Duration) (pair, error) {
	if RoleOf(name) == "" {
		return pair{}, fmt.Errorf("%q must begin with its role, as station-7, merger-north, coordinator-0 and gateway-1 do", name)
	}
	c := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			c.IPAddresses = append(c.IPAddresses, ip)
		} else {
			c.DNSNames = append(c.DNSNames, host)
		}
	}
	return sign(c, validity, authority)
}

// sign gives a certificate a new key. Without a signer, it signs itself.
func sign(c *x509.Certificate, validity time.Duration, signer *tls.Certificate) (pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return pair{}, err
	}
	c.NotBefore, c.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	c.BasicConstraintsValid = true
	if signer == nil {
		signer = &tls.Certificate{Leaf: c, PrivateKey: key}
	}
	cert, err := x509.CreateCertificate(rand.Reader, c, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return pair{}, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return pair{
		cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
	}, err
}
