package cluster

import (
	"cmp"
	"crypto/rand"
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

	Streets string // the file of streets that the gateways serve, if there is one

	// A single-machine cluster has 3 coordinators, 2 mergers and 2 gateways unless these say otherwise.
	Coordinators, Mergers, Gateways int
	Stations                        int // of a data centre, whose city file lists none; by default 3
	// Part, if set, makes this machine one of several. It then has only the mergers and gateways asked for.
	Part *Part
	Security

	APIPort int                 // the first gateway's, if it is free; otherwise any
	MQTT    bool                // whether stations listen for MQTT
	Binary  string              // the program to run; this one if left out
	Args    func(Node) []string // further flags for a node
	Env     []string            // further variables for the nodes' environment

	// HistoryStore is a folder or a bucket. By default it is the folder history in Dir.
	HistoryStore string

	// MayReplace, if set, can keep a single-machine cluster in a new folder from taking itself for its city's first.
	// It is called once the folder and the ports are ready, and is told whether the folder has been used.
	MayReplace func(used bool) bool

	// Tolerant lets the cluster count as serving while some of its nodes are not healthy.
	Tolerant bool

	// Started, if set, is called for each process, as soon as it exists.
	Started func(Node) error
	// Waiting, if set, is told every few seconds of a node that is not yet healthy.
	Waiting func(node string, why error)

	// Host, if set, gives each node of a single-machine cluster a loopback address of its own.
	Host func(name string) string
	// Enter, if set, is called on the thread that is about to start a node. The node inherits that thread's namespaces.
	Enter func(name string) error
}

// A Part is one machine's part of a cluster.
type Part struct {
	Host         string   // by which others reach this machine
	Zone         string   // may be empty
	MachineID    string   // may be empty
	VolumeID     string   // likewise
	Coordinators []string // HOST or NAME=HOST, the same on every machine; this one runs one if it is listed
	Stations     []city.StationID
}

// On a machine of its own, a coordinator uses fixed ports.
const coordinatorPort, etcdPeerPort = 8400, 8401

// A nodeBuilder works out the ports and command lines of one machine's nodes.
type nodeBuilder struct {
	Config
	ports        *ports
	nodes        []Node
	listen       map[string]int // the coordinators' ports
	coordinators []string       // as name=address
	etcdPeers    []string       // as name=URL
	bind, host   string
	launch       string // random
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
	b := nodeBuilder{Config: c, ports: ports, listen: map[string]int{}, bind: loopback, host: loopback, launch: rand.Text()}
	if c.Part != nil {
		b.listPart()
	} else {
		b.listLocal()
	}
	for i := range b.nodes {
		b.complete(&b.nodes[i], binary)
	}
	return b.nodes, b.ports.save()
}

func (b *nodeBuilder) listLocal() {
	for i := range cmp.Or(b.Coordinators, 3) {
		name := fmt.Sprint("coordinator-", i)
		b.selectHost(name)
		b.listCoordinator(name, b.host, b.ports.port(name+" nodes", 0), b.ports.port(name+" etcd peers", 0))
	}
	b.listNumbered(view.Gateway, "", cmp.Or(b.Gateways, 2))
	b.listNumbered(view.Merger, "", cmp.Or(b.Mergers, 2))
	for _, id := range b.LocalStations() {
		b.listStation(id)
	}
}

// LocalStations returns the stations of a single-machine cluster.
func (c Config) LocalStations() (ids []city.StationID) {
	if c.City.InDataCentre() {
		for id := range city.StationID(cmp.Or(c.Stations, city.GroupSize)) {
			ids = append(ids, id)
		}
		return ids
	}
	for _, s := range c.City.Stations {
		ids = append(ids, s.ID)
	}
	return ids
}

func (b *nodeBuilder) listPart() {
	b.bind, b.host = "0.0.0.0", b.Part.Host
	for i := range b.Part.Coordinators {
		name, host := CoordinatorAt(b.Part.Coordinators, i)
		b.listCoordinator(name, host, coordinatorPort, etcdPeerPort)
	}
	b.listNumbered(view.Gateway, b.host+"-", b.Gateways)
	b.listNumbered(view.Merger, b.host+"-", b.Mergers)
	for _, id := range b.Part.Stations {
		b.listStation(id)
	}
}

func (b *nodeBuilder) listCoordinator(name, host string, port, peerPort int) {
	b.coordinators = append(b.coordinators, name+"="+address(host, port))
	b.etcdPeers = append(b.etcdPeers, name+"="+b.scheme()+address(host, peerPort))
	if host == b.host {
		b.nodes = append(b.nodes, Node{Name: name, Role: view.Coordinator})
		b.listen[name] = port
		b.listen[name+" etcd"] = peerPort
	}
}

func (b *nodeBuilder) listNumbered(role view.Role, prefix string, count int) {
	for i := range count {
		b.nodes = append(b.nodes, Node{Name: fmt.Sprintf("%s-%s%d", role, prefix, i), Role: role})
	}
}

func (b *nodeBuilder) listStation(id city.StationID) {
	b.nodes = append(b.nodes, Node{Name: id.Name(), Role: view.Station, Station: &id})
}

// selectHost switches to a node's own address, if it has one.
func (b *nodeBuilder) selectHost(name string) {
	if b.Host != nil {
		b.bind, b.host = b.Host(name), b.Host(name)
	}
}

// complete gives a listed node its ports, its folder and its command line.
func (b *nodeBuilder) complete(n *Node, binary string) {
	b.selectHost(n.Name)
	preferred := 0
	if n.Role == view.Gateway && b.APIPort != 0 {
		preferred = b.APIPort
		b.APIPort = b.APIPort + 1
	}
	clients := b.ports.port(n.Name+" clients", preferred)
	nodes, known := b.listen[n.Name]
	if !known {
		nodes = b.ports.port(n.Name+" nodes", 0)
	}
	n.HTTP = b.scheme() + address(b.host, clients)
	n.DataDir = filepath.Join(b.Dir, n.Name)
	n.Log = filepath.Join(b.Dir, logDir, n.Name+".log")
	n.Argv = slices.Concat([]string{binary, string(n.Role), "--dir", n.DataDir,
		"--http", address(b.bind, clients), "--listen", address(b.bind, nodes),
		"--coordinators", strings.Join(b.coordinators, ",")}, b.roleFlags(n), b.securityFlags(n))
	if b.MQTT && n.Role == view.Station {
		port := b.ports.port(n.Name+" MQTT", 0)
		n.MQTT = address(b.host, port)
		n.Argv = append(n.Argv, "--mqtt", address(b.bind, port))
	}
	if b.Streets != "" && n.Role == view.Gateway {
		n.Argv = append(n.Argv, "--streets", b.Streets)
	}
	if b.Part != nil {
		n.Argv = append(n.Argv, "--advertise", b.host, "--machine", b.host, "--zone="+b.Part.Zone)
	}
	if n.Role == view.Station {
		n.Argv = append(n.Argv, b.machineFlags()...)
	}
	if b.Args != nil {
		n.Argv = WithFlags(n.Argv, b.Args(*n))
	}
}

// machineFlags returns the flags that identify the machine. Each launch of a single-machine cluster counts as a reboot, wherever its folder
// has been moved: no earlier node still runs in that folder, and the nodes of a copied folder have coordinators of their own.
func (b *nodeBuilder) machineFlags() (flags []string) {
	if b.Part == nil {
		return []string{"--machine-id", "local", "--boot-id", b.launch}
	}
	if b.Part.MachineID != "" {
		flags = append(flags, "--machine-id", b.Part.MachineID)
	}
	if b.Part.VolumeID != "" {
		flags = append(flags, "--volume-id", b.Part.VolumeID)
	}
	return flags
}

func (b *nodeBuilder) roleFlags(n *Node) []string {
	switch n.Role {
	case view.Station:
		return []string{"--id", fmt.Sprint(*n.Station)}
	case view.Coordinator:
		return []string{"--name", n.Name, "--city", filepath.Join(b.Dir, cityFile),
			"--etcd-peers", strings.Join(b.etcdPeers, ","),
			"--etcd-listen", address(b.bind, b.listen[n.Name+" etcd"])}
	}
	store := b.HistoryStore
	if store == "" {
		return []string{"--name", n.Name}
	}
	if absolute, err := filepath.Abs(store); err == nil && !strings.Contains(store, "://") {
		store = absolute
	}
	return []string{"--name", n.Name, "--history-store", store}
}

func address(host string, port int) string { return net.JoinHostPort(host, fmt.Sprint(port)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
