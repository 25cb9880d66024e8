package cluster

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"strings"
)

// Duplicate starts a second process under a node's name, as an operator would who believes the first is dead. It uses the
// node's command line, with the given flag values replaced. The result is a cluster of that one process. End it with Kill or
// Terminate, not Stop.
func (c *Cluster) Duplicate(name string, flags map[string]string) (*Cluster, error) {
	n := c.Node(name)
	n.Argv = slices.Clone(n.Argv)
	for flag, value := range flags {
		n.Argv[slices.Index(n.Argv, flag)+1] = value
	}
	if address, moved := flags["--http"]; moved {
		scheme, _, _ := strings.Cut(n.HTTP, "://")
		n.HTTP = scheme + "://" + address
	}
	n.DataDir = n.Argv[slices.Index(n.Argv, "--dir")+1]
	n.Log = filepath.Join(c.dir, logDir, name+"-duplicate.log")
	d := &Cluster{dir: c.dir, healthClient: c.healthClient, env: c.env, enter: c.enter, nodes: []Node{n}, children: map[string]*child{}}
	return d, d.Restart(name)
}

// Reboot has a node's later processes run as if its machine had booted again.
func (c *Cluster) Reboot(name string) { c.SetFlag(name, "--boot-id", rand.Text()) }

// SetFlag gives another value to a flag that a node has, from its next start.
func (c *Cluster) SetFlag(name, flag, value string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.node(name)
	if i := slices.Index(n.Argv, flag); i >= 0 {
		n.Argv = slices.Clone(n.Argv)
		n.Argv[i+1] = value
	}
}
