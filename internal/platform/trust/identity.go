// Package trust makes a cluster's certificates, and the TLS settings with which they are used.
//
// A cluster has one certificate authority, whose key no node needs. Each node has a certificate whose common
// name is the node's name, and a name begins with its role, as in station-7. So a certificate says
// both who a node is and what it may do, and one that is stolen from a station is valid for that
// station alone. Nodes check each other by these names and never by address. Clients check a
// node's host, as any browser does, so certificates list hosts too.
package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/view"
)

// Files are where a node's certificates are.
type Files struct {
	CA   string `type:"path" placeholder:"FILE" and:"tls" help:"Certificate of the cluster's authority."`
	Cert string `type:"path" placeholder:"FILE" and:"tls" help:"This node's certificate. With it, every port speaks TLS."`
	Key  string `type:"path" placeholder:"FILE" and:"tls" help:"That certificate's key."`
}

// An Identity is a node's certificate, and the authority against which it verifies other nodes' certificates.
type Identity struct {
	Files
	Name string
	Own  *Certificate

	roots  *x509.CertPool
	clock  func() time.Time
	issued time.Time // the start of the certificate with which the node started
}

// Load reads a node's files, and checks that other nodes will accept them. With no files, it returns nil.
func Load(f Files) (*Identity, error) { return load(f, time.Now) }

func load(f Files, clock func() time.Time) (*Identity, error) {
	if f == (Files{}) {
		return nil, nil
	}
	roots := x509.NewCertPool()
	err := addRoots(roots, f.CA)
	if err != nil {
		return nil, err
	}
	id := &Identity{Files: f, roots: roots, clock: clock}
	id.Own, err = loadCertificate(f.Cert, f.Key, id.checkOwn)
	if err != nil {
		return nil, err
	}
	id.Name = id.Own.current.Leaf.Subject.CommonName
	id.issued = id.Own.current.Leaf.NotBefore
	return id, nil
}

// checkOwn refuses a certificate that other nodes would, and one that would give a running node another name.
func (id *Identity) checkOwn(own *tls.Certificate) error {
	if name := own.Leaf.Subject.CommonName; id.Name != "" && name != id.Name {
		return fmt.Errorf("it is %s's, and this is %s", name, id.Name)
	}
	chain, err := x509.ParseCertificates(slices.Concat(own.Certificate...))
	if err != nil {
		return err
	}
	return id.verify(chain, nil)
}

// Expiry is when the certificate expires.
func (id *Identity) Expiry() time.Time { return id.Own.Current().Leaf.NotAfter }

// addRoots reads a file of authorities' certificates.
func addRoots(roots *x509.CertPool, path string) error {
	text, err := os.ReadFile(path)
	if err == nil && !roots.AppendCertsFromPEM(text) {
		return fmt.Errorf("%s holds no certificate", path)
	}
	return err
}

// ClientConfig returns the settings of a client that trusts the authorities in a file, and
// the system's too, since a node may show it a public certificate. With no file, it returns nil.
func ClientConfig(path string) (*tls.Config, error) {
	if path == "" {
		return nil, nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	return &tls.Config{RootCAs: roots}, addRoots(roots, path)
}

// RoleOf returns the role with which a name begins, or none.
func RoleOf(name string) view.Role {
	word, _, _ := strings.Cut(name, "-")
	switch role := view.Role(word); role {
	case view.Station, view.Merger, view.Coordinator, view.Gateway:
		return role
	}
	return ""
}

// PeerName returns the name that the other side of a connection has proved, or none.
func PeerName(state *tls.ConnectionState) string {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.CommonName
}

// now returns the time at which a chain is checked. A clock that is behind the start of a certificate which the authority has signed
// is wrong, as after a boot without a battery, and must not keep the node out of its cluster.
func (id *Identity) now(leaf *x509.Certificate) time.Time {
	return slices.MaxFunc([]time.Time{id.clock(), id.issued, leaf.NotBefore}, time.Time.Compare)
}

// verify checks that a chain is a node's, and if any roles are given, that it has one of them.
func (id *Identity) verify(chain []*x509.Certificate, roles []view.Role) error {
	if len(chain) == 0 {
		return errors.New("there is no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, c := range chain[1:] {
		intermediates.AddCert(c)
	}
	// Asking for client use rejects server-only certificates that the same authority has issued for other purposes.
	options := x509.VerifyOptions{Roots: id.roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	options.CurrentTime = id.now(chain[0])
	if _, err := chain[0].Verify(options); err != nil {
		return err
	}
	switch name := chain[0].Subject.CommonName; {
	case RoleOf(name) == "":
		return fmt.Errorf("the certificate's name %q does not begin with a role", name)
	case len(roles) > 0 && !slices.Contains(roles, RoleOf(name)):
		return fmt.Errorf("%s is not among %v", name, roles)
	}
	return nil
}

// PeerConfig returns the settings for either end of a connection with a node that has one of some roles, or with any node.
func (id *Identity) PeerConfig(roles ...view.Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.Own.Current(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.Own.Current(), nil },
		ClientAuth:           tls.RequireAnyClientCert,
		// The default check is of the host name. VerifyConnection replaces it, at both ends.
		InsecureSkipVerify: true,
		VerifyConnection:   func(s tls.ConnectionState) error { return id.verify(s.PeerCertificates, roles) },

		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// ServerConfig returns the settings of a port for clients. A client that asks for a host which an extra
// certificate lists is shown that certificate, and any other client is shown the node's own.
func (id *Identity) ServerConfig(extra ...*Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			for _, c := range extra {
				if current := c.Current(); hello.ServerName != "" && hello.SupportsCertificate(current) == nil {
					return current, nil
				}
			}
			return id.Own.Current(), nil
		},
		DynamicRecordSizingDisabled: true,
	}
}

// ServerConfigWithPeers is ServerConfig for a port at which a node may also show its certificate.
func (id *Identity) ServerConfigWithPeers() *tls.Config {
	c := id.ServerConfig()
	c.ClientAuth = tls.RequestClientCert
	c.ClientCAs = id.roots
	c.VerifyConnection = func(s tls.ConnectionState) error {
		if len(s.PeerCertificates) == 0 {
			return nil
		}
		return id.verify(s.PeerCertificates, nil)
	}
	return c
}
