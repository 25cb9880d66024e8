package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/trust"
)

// secretsDir is beside the nodes' folders, so that a node whose own has been emptied can still start.
const secretsDir = "secrets"

// Security says how the nodes authenticate clients and each other. A single-machine cluster makes
// its own secrets, and keeps them. A Part has only the secrets that it is given.
type Security struct {
	TLS      bool // for a single-machine cluster; one that was made with it keeps it
	NoTokens bool // for a single-machine cluster: let everybody do everything

	Secrets  trust.Secrets // for a Part: a folder that "gridline certs" made, or one with just a root-token
	Insecure bool          // let nodes listen beyond loopback without TLS or tokens
}

// prepareSecrets makes a single-machine cluster's secrets, or checks the secrets that a Part was given.
func (c *Config) prepareSecrets() error {
	if c.Part != nil {
		c.TLS = c.Secrets != "" && c.Secrets.HasCA()
		if !c.TLS && !c.Insecure {
			return errors.New("nodes will not listen beyond loopback unprotected: " +
				"give --secrets a folder from \"gridline certs machine\", or give --insecure-network")
		}
		c.NoTokens = c.Secrets == ""
		return nil
	}
	c.Secrets = trust.Secrets(filepath.Join(c.Dir, secretsDir))
	if _, err := os.Stat(filepath.Join(c.Dir, portsFile)); err == nil && c.TLS && !c.Secrets.HasCA() {
		return fmt.Errorf("%s holds a cluster that was made without TLS, which cannot be added later", c.Dir)
	}
	if err := c.Secrets.MakeRootToken(); err != nil {
		return err
	}
	c.TLS = c.TLS || c.Secrets.HasCA()
	if c.TLS {
		return c.Secrets.MakeAuthority()
	}
	return nil
}

// issueCertificates gives a single-machine cluster's nodes new certificates, as it does at every start.
func (c *Config) issueCertificates(nodes []Node) error {
	if !c.TLS || c.Part != nil {
		return nil
	}
	hosts := []string{loopback, "localhost"}
	if c.Host != nil {
		for _, n := range nodes {
			hosts = append(hosts, c.Host(n.Name))
		}
	}
	return c.Secrets.Issue(c.Secrets, names(nodes), hosts, trust.DefaultValidity)
}

func names(nodes []Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

// PartNames returns the names of the nodes that a Part will have.
func (c Config) PartNames() []string { return names(c.partBuilder().nodes) }

// partBuilder lists a Part's nodes and all coordinators, and takes no ports.
func (c Config) partBuilder() *nodeBuilder {
	b := &nodeBuilder{Config: c, listen: map[string]int{}}
	b.listPart()
	return b
}

func (c *Config) scheme() string {
	if c.TLS {
		return "https://"
	}
	return "http://"
}

// securityFlags name files, and never hold a secret: anybody on the machine can read a command line.
func (c *Config) securityFlags(n *Node) (flags []string) {
	if !c.NoTokens {
		file := c.Secrets.RootDigest()
		if _, err := os.Stat(file); err != nil || n.Role == view.Gateway && !c.TLS {
			file = c.Secrets.RootToken()
		}
		flags = append(flags, "--root-token-file", file)
	}
	if own := c.Secrets.Of(n.Name); c.TLS {
		flags = append(flags, "--tls-ca", own.CA, "--tls-cert", own.Cert, "--tls-key", own.Key)
	}
	if c.Insecure {
		flags = append(flags, "--insecure-network")
	}
	return flags
}

// credentials returns what the manifest tells clients. A machine need not have been given the root token.
func (c *Config) credentials() (token, ca string) {
	if !c.NoTokens {
		token, _, _ = access.ReadRoot(c.Secrets.RootToken())
	}
	if c.TLS {
		ca = c.Secrets.CA()
	}
	return token, ca
}
