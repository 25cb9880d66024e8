package cluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/view"
)

// A Config describes a whole cluster on this machine.
type Config struct {
	City *city.City
	Dir  string

	Coordinators, Mergers, Gateways int // 3, 2 and 2 if left out

	APIPort int                 // the first gateway's, if it is free; otherwise any
	Binary  string              // the program to run; this one if left out
	Args    func(Node) []string // further flags for a node
}

// nodes works out every node's ports and command line.
func (c Config) nodes() ([]Node, error) {
	binary, err := os.Executable()
	if c.Binary != "" {
		binary, err = filepath.Abs(c.Binary)
	}
	if err != nil {
		return nil, err
	}
	ports, err := openPorts(filepath.Join(c.Dir, "ports.json"))
	if err != nil {
		return nil, err
	}

	var nodes []Node
	var coordinators, etcdPeers []string
	for _, n := range numbered(view.Coordinator, cmp.Or(c.Coordinators, 3)) {
		coordinators = append(coordinators, n.Name+"="+ports.address(n.Name+" nodes", 0))
		etcdPeers = append(etcdPeers, n.Name+"=http://"+ports.address(n.Name+" etcd peers", 0))
		nodes = append(nodes, n)
	}
	nodes = slices.Concat(nodes, numbered(view.Gateway, cmp.Or(c.Gateways, 2)), numbered(view.Merger, cmp.Or(c.Mergers, 2)))
	for _, s := range c.City.Stations {
		nodes = append(nodes, Node{Name: s.ID.Name(), Role: view.Station, Station: &s.ID})
	}

	wish := c.APIPort
	for i := range nodes {
		n := &nodes[i]
		var own []string
		var httpWish int
		switch n.Role {
		case view.Coordinator:
			own = []string{"--city", filepath.Join(c.Dir, cityFile), "--etcd-peers", strings.Join(etcdPeers, ","),
				"--etcd-client", "http://" + ports.address(n.Name+" etcd clients", 0)}
		case view.Gateway:
			if wish != 0 {
				httpWish, wish = wish, wish+1
			}
		}
		if n.Station != nil {
			own = append(own, "--id", fmt.Sprint(*n.Station))
		} else {
			own = append(own, "--name", n.Name)
		}
		clients := ports.address(n.Name+" clients", httpWish)
		n.HTTP, n.DataDir, n.Log = "http://"+clients, filepath.Join(c.Dir, n.Name), filepath.Join(c.Dir, logDir, n.Name+".log")
		n.Argv = append([]string{binary, string(n.Role), "--dir", n.DataDir, "--http", clients,
			"--listen", ports.address(n.Name+" nodes", 0), "--coordinators", strings.Join(coordinators, ",")}, own...)
		if c.Args != nil {
			n.Argv = append(n.Argv, c.Args(*n)...)
		}
	}
	return nodes, ports.save()
}

func numbered(role view.Role, count int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprintf("%s-%d", role, i), Role: role}
	}
	return nodes
}
