// Package cluster starts nodes as processes on this machine.
//
// A node that dies stays dead until someone runs its command line again, unless Supervise is called.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/founding"
	"github.com/gridline/gridline/internal/platform/trust"
)

const (
	cityFile  = "city.json"
	portsFile = "ports.json"
	logDir    = "logs"

	startTimeout     = 5 * time.Minute
	stopTimeout      = 10 * time.Second
	progressInterval = 5 * time.Second
)

// A Cluster is the processes that were started from one folder. It is safe for concurrent use.
type Cluster struct {
	dir          string
	config       Config // with its secrets prepared; mu guards its Part
	lock         *os.File
	ports        *ports
	token, ca    string
	healthClient *http.Client
	started      func(Node) error
	waiting      func(node string, why error)
	env          []string
	enter        func(name string) error
	tolerant     bool

	mu       sync.Mutex
	nodes    []Node
	children map[string]*child
}

// Start starts or resumes the nodes, and returns once the cluster serves: see AwaitServing.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := Launch(config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.AwaitServing(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Launch starts or resumes the nodes, and does not wait for them.
func Launch(config Config) (*Cluster, error) {
	c, err := open(config.Dir)
	if err != nil {
		return nil, err
	}
	config.Dir = c.dir
	c.started = config.Started
	c.waiting = config.Waiting
	c.env, c.enter = config.Env, config.Enter
	c.tolerant = config.Tolerant
	err = c.prepare(config)
	for _, n := range c.Nodes() {
		if err == nil {
			err = c.Restart(n.Name)
		}
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// prepare writes all that the nodes need, and works out their command lines.
func (c *Cluster) prepare(config Config) (err error) {
	if config.Part != nil {
		if config.Part, err = c.nameCoordinators(*config.Part); err != nil {
			return err
		}
	}
	if err := c.saveCity(config.City); err != nil {
		return err
	}
	if err := config.prepareSecrets(); err != nil {
		return err
	}
	c.config = config
	if err := c.awaitOldNodesGone(); err != nil {
		return err
	}
	used := exists(filepath.Join(c.dir, portsFile))
	if c.ports, err = openPorts(filepath.Join(c.dir, portsFile), config.Part != nil); err != nil {
		return err
	}
	if c.nodes, err = config.nodes(c.ports); err != nil {
		return err
	}
	if err := c.leaveOutRemoved(); err != nil {
		return err
	}
	if config.Part == nil {
		if err := c.sayFirst(config.MayReplace != nil && config.MayReplace(used) || used); err != nil {
			return err
		}
	}
	c.token, c.ca = config.credentials()
	security, err := trust.ClientConfig(c.ca)
	c.healthClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: security}}
	return errors.Join(err, config.issueCertificates(c.nodes))
}

// sayFirst says that a single-machine cluster is its city's first, unless something shows that there may have been another.
func (c *Cluster) sayFirst(used bool) (err error) {
	for _, n := range c.nodes {
		if n.Role == view.Coordinator && !used {
			err = errors.Join(err, os.MkdirAll(n.DataDir, 0o700), founding.SayFirst(n.DataDir))
		}
	}
	return err
}

func open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, logDir), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("a cluster is already running in %s", dir)
	}
	os.Remove(filepath.Join(dir, ManifestFile)) // its presence says that the cluster serves
	return &Cluster{dir: dir, lock: lock, children: map[string]*child{}}, nil
}

// awaitOldNodesGone fails if an earlier node still runs, such as one that was restarted by hand. Each node holds a lock on
// its folder. After this check, any of the cluster's ports that is in use belongs to an unrelated process.
func (c *Cluster) awaitOldNodesGone() error {
	entries, err := os.ReadDir(c.dir)
	for _, entry := range entries {
		if entry.IsDir() && !eventually(func() bool { return !locked(filepath.Join(c.dir, entry.Name())) }) {
			return fmt.Errorf("%s is still running in %s: stop it first", entry.Name(), c.dir)
		}
	}
	return err
}

func locked(path string) bool {
	folder, err := os.Open(path)
	if err != nil {
		return false
	}
	defer folder.Close()
	defer syscall.Flock(int(folder.Fd()), syscall.LOCK_UN) // closing is not enough while a fork shares the file
	return errors.Is(syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// Health says why a node's /healthz does not say 200, or returns nil.
func (c *Cluster) Health(ctx context.Context, name string) error { return c.health(ctx, c.Node(name)) }

func (c *Cluster) health(ctx context.Context, n Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTP+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := c.healthClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(response.Body)
		return errors.New(strings.TrimSpace(string(why)))
	}
	return nil
}

// Dir is the cluster's folder.
func (c *Cluster) Dir() string { return c.dir }

// Nodes returns every node, with the process id that it last had.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with that name, which must exist.
func (c *Cluster) Node(name string) Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.node(name)
}

func (c *Cluster) node(name string) *Node {
	return &c.nodes[slices.IndexFunc(c.nodes, func(n Node) bool { return n.Name == name })]
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() *Manifest {
	m := &Manifest{API: []string{}, Token: c.token, CA: c.ca, Nodes: c.Nodes()}
	for _, n := range m.Nodes {
		if n.Role == view.Gateway {
			m.API = append(m.API, n.HTTP)
		}
	}
	return m
}

// Stop ends the nodes that were started here: with SIGTERM, and then with SIGKILL.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, n := range c.Nodes() {
		stopping.Go(func() { c.Terminate(n.Name) })
	}
	stopping.Wait()
	os.Remove(filepath.Join(c.dir, ManifestFile))
	if c.ports != nil {
		c.ports.release()
	}
	c.lock.Close()
}
