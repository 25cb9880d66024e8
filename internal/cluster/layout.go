package cluster

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// A Config describes the nodes on this machine.
type Config struct {
	City *city.City
	Dir  string

	// A whole cluster has 3 coordinators, 2 mergers and 2 gateways unless these say otherwise.
	Coordinators, Mergers, Gateways int
	// Part, if set, makes this machine one of several. It then has only the mergers and gateways asked for.
	Part *Part
	Security

	APIPort int                 // the first gateway's, if it is free; otherwise any
	MQTT    bool                // whether stations listen for MQTT
	Binary  string              // the program to run; this one if left out
	Args    func(Node) []string // further flags for a node

	// Started, if set, is called for each process, as soon as it exists.
	Started func(Node) error
	// Waiting, if set, is told every few seconds of a node that is not yet healthy.
	Waiting func(node string, why error)

	// Host, if set, gives each node of a whole cluster a loopback address of its own.
	Host func(name string) string
	// Enter, if set, is called on the thread that is about to start a node. The node inherits that thread's namespaces.
	Enter func(name string) error
}

// A Part is one machine's part of a cluster.
type Part struct {
	Host         string   // by which others reach this machine
	Zone         string   // may be empty
	Coordinators []string // their hosts, in the same order on every machine; this one runs one if it is listed
	Stations     []city.StationID
}

// On a machine of its own, a coordinator has ports that everyone knows.
const coordinatorPort, etcdPeerPort = 8400, 8401

// A draft is the nodes of a machine while their ports and command lines are being worked out.
type draft struct {
	Config
	ports        *ports
	nodes        []Node
	listen       map[string]int // the coordinators' ports
	coordinators []string       // as name=address
	etcdPeers    []string       // as name=URL
	bind, host   string
}

// nodes works out every node's ports and command line.
func (c Config) nodes(ports *ports) ([]Node, error) {
	binary, err := os.Executable()
	if c.Binary != "" {
		binary, err = filepath.Abs(c.Binary)
	}
	if err != nil {
		return nil, err
	}
	d := draft{Config: c, ports: ports, listen: map[string]int{}, bind: loopback, host: loopback}
	if c.Part != nil {
		d.listPart()
	} else {
		d.listWhole()
	}
	for i := range d.nodes {
		d.complete(&d.nodes[i], binary)
	}
	return d.nodes, d.ports.save()
}

func (d *draft) listWhole() {
	for i := range cmp.Or(d.Coordinators, 3) {
		name := fmt.Sprint("coordinator-", i)
		d.settle(name)
		d.listCoordinator(name, d.host, d.ports.port(name+" nodes", 0), d.ports.fixed(name+" etcd peers", 0))
	}
	d.listNumbered(view.Gateway, "", cmp.Or(d.Gateways, 2))
	d.listNumbered(view.Merger, "", cmp.Or(d.Mergers, 2))
	for _, s := range d.City.Stations {
		d.listStation(s.ID)
	}
}

func (d *draft) listPart() {
	d.bind, d.host = "0.0.0.0", d.Part.Host
	for i, host := range d.Part.Coordinators {
		d.listCoordinator(fmt.Sprint("coordinator-", i), host, coordinatorPort, etcdPeerPort)
	}
	d.listNumbered(view.Gateway, d.host+"-", d.Gateways)
	d.listNumbered(view.Merger, d.host+"-", d.Mergers)
	for _, id := range d.Part.Stations {
		d.listStation(id)
	}
}

func (d *draft) listCoordinator(name, host string, port, peerPort int) {
	d.coordinators = append(d.coordinators, name+"="+address(host, port))
	d.etcdPeers = append(d.etcdPeers, name+"="+d.scheme()+address(host, peerPort))
	if host == d.host {
		d.nodes = append(d.nodes, Node{Name: name, Role: view.Coordinator})
		d.listen[name], d.listen[name+" etcd"] = port, peerPort
	}
}

func (d *draft) listNumbered(role view.Role, prefix string, count int) {
	for i := range count {
		d.nodes = append(d.nodes, Node{Name: fmt.Sprintf("%s-%s%d", role, prefix, i), Role: role})
	}
}

func (d *draft) listStation(id city.StationID) {
	d.nodes = append(d.nodes, Node{Name: id.Name(), Role: view.Station, Station: &id})
}

// settle moves to a node's own address, if it has one.
func (d *draft) settle(name string) {
	if d.Host != nil {
		d.bind, d.host = d.Host(name), d.Host(name)
	}
}

// complete gives a listed node its ports, its folder and its command line.
func (d *draft) complete(n *Node, binary string) {
	d.settle(n.Name)
	wish := 0
	if n.Role == view.Gateway && d.APIPort != 0 {
		wish, d.APIPort = d.APIPort, d.APIPort+1
	}
	clients := d.ports.port(n.Name+" clients", wish)
	nodes, known := d.listen[n.Name]
	if !known {
		nodes = d.ports.port(n.Name+" nodes", 0)
	}
	n.HTTP = d.scheme() + address(d.host, clients)
	n.DataDir, n.Log = filepath.Join(d.Dir, n.Name), filepath.Join(d.Dir, logDir, n.Name+".log")
	n.Argv = slices.Concat([]string{binary, string(n.Role), "--dir", n.DataDir,
		"--http", address(d.bind, clients), "--listen", address(d.bind, nodes),
		"--coordinators", strings.Join(d.coordinators, ",")}, d.roleFlags(n), d.protectionFlags(n))
	if d.MQTT && n.Role == view.Station {
		port := d.ports.port(n.Name+" MQTT", 0)
		n.MQTT, n.Argv = address(d.host, port), append(n.Argv, "--mqtt", address(d.bind, port))
	}
	if d.Part != nil {
		n.Argv = append(n.Argv, "--advertise", d.host, "--machine", d.host, "--zone="+d.Part.Zone)
	}
	if d.Args != nil {
		n.Argv = append(n.Argv, d.Args(*n)...)
	}
}

func (d *draft) roleFlags(n *Node) []string {
	switch n.Role {
	case view.Station:
		return []string{"--id", fmt.Sprint(*n.Station)}
	case view.Coordinator:
		return []string{"--name", n.Name, "--city", filepath.Join(d.Dir, cityFile),
			"--etcd-peers", strings.Join(d.etcdPeers, ","),
			"--etcd-listen", address(d.bind, d.listen[n.Name+" etcd"])}
	}
	return []string{"--name", n.Name}
}

func address(host string, port int) string { return net.JoinHostPort(host, fmt.Sprint(port)) }
