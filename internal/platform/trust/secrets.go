package trust

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/disk"
)

// Secrets is the path of a folder of tokens and certificates. The folder from which a cluster is set up
// holds all of them, and the certificate authority's key. Each machine gets a folder with only what its own nodes need.
type Secrets string

// CA is the file of the authority's certificate, which is no secret: clients need it.
func (s Secrets) CA() string { return s.file("ca.pem") }

// RootToken is the file of the root token, the administrator's access token that exists from the start.
func (s Secrets) RootToken() string { return s.file("root-token") }

// RootDigest is the file of the root token's SHA-256 hash, with which a node checks the token without holding it.
func (s Secrets) RootDigest() string { return s.file("root-token.sha256") }

// Of returns a node's files.
func (s Secrets) Of(node string) Files {
	return Files{CA: s.CA(), Cert: s.file(node + ".pem"), Key: s.file(node + ".key")}
}

// HasCA reports whether the folder has a certificate authority, as the folder of a cluster with TLS does.
func (s Secrets) HasCA() bool { return exists(s.CA()) }

func (s Secrets) caKey() string           { return s.file("ca.key") }
func (s Secrets) file(name string) string { return filepath.Join(string(s), name) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// MakeRootToken makes the root token, unless it exists, and writes its digest beside it.
func (s Secrets) MakeRootToken() error {
	if !exists(s.RootToken()) {
		if err := write(s.RootToken(), []byte(access.NewSecret()+"\n")); err != nil {
			return err
		}
	}
	_, digest, err := access.ReadRoot(s.RootToken())
	if err != nil {
		return err
	}
	return write(s.RootDigest(), []byte(digest+"\n"))
}

// MakeAuthority makes the cluster's certificate authority, unless there is one.
func (s Secrets) MakeAuthority() error {
	if s.HasCA() {
		return nil
	}
	p, err := newAuthority()
	if err != nil {
		return err
	}
	return p.write(s.CA(), s.caKey())
}

// Issue gives nodes new certificates from this folder's authority. It puts them
// in a folder, which may be this one, with all else that the nodes need.
func (s Secrets) Issue(to Secrets, nodes, hosts []string, validity time.Duration) error {
	authority, err := tls.LoadX509KeyPair(s.CA(), s.caKey())
	if err != nil {
		return err
	}
	for _, name := range nodes {
		p, err := issue(&authority, name, hosts, validity)
		if err == nil {
			err = p.write(to.Of(name).Cert, to.Of(name).Key)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(copyFile(s.CA(), to.CA()), copyFile(s.RootDigest(), to.RootDigest()))
}

func copyFile(from, to string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return write(to, text)
}

// write puts the key first, since the certificate's presence says that both are there.
func (p pair) write(cert, key string) error {
	if err := write(key, p.key); err != nil {
		return err
	}
	return write(cert, p.cert)
}

// write replaces a file in one step, and lets only its owner read it.
func write(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return disk.ReplacePrivate(path, text)
}
