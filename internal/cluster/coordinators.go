package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/model/view"
)

// No coordinator leads for a part of the time in which they are changed, and no node starts without a leader.
// So a machine's coordinator is restarted alone, and its other nodes learn the new addresses from the coordinators.

const (
	// newCoordinatorsFile is where an operator puts the hosts, as one line.
	newCoordinatorsFile = "new-coordinators"
	// refusedSuffix ends the name of the file that takes its place if it is refused, with the reason.
	refusedSuffix       = ".refused"
	newCoordinatorsPoll = 250 * time.Millisecond
)

// followCoordinators takes each list of coordinators that appears in the folder, until ctx ends.
func (c *Cluster) followCoordinators(ctx context.Context, log *slog.Logger) {
	path := filepath.Join(c.dir, newCoordinatorsFile)
	for {
		select {
		case <-time.After(newCoordinatorsPoll):
		case <-ctx.Done():
			return
		}
		text, _ := os.ReadFile(path)
		if !strings.HasSuffix(string(text), "\n") { // It may be half written.
			continue
		}
		hosts := strings.Fields(strings.ReplaceAll(string(text), ",", " "))
		os.Remove(path + refusedSuffix)
		err := os.Remove(path)
		if err == nil {
			err = c.changeCoordinators(hosts)
		}
		if err != nil {
			err = errors.Join(err, os.WriteFile(path+refusedSuffix, fmt.Appendf(text, "%v\n", err), 0o600))
			log.Error("cannot take the new coordinators", "file", path, "error", err)
		} else {
			log.Info("took the new coordinators: give --coordinators the same before the next start", "hosts", hosts)
		}
	}
}

// changeCoordinators changes every node's command line, and stops the coordinator. Its supervisor starts it again.
func (c *Cluster) changeCoordinators(hosts []string) error {
	part := *c.config.Part
	former, _ := nameAll(part.Coordinators, nil)
	hosts, err := nameAll(hosts, former)
	switch {
	case err != nil:
		return err
	case len(hosts) != len(former) && (min(len(hosts), len(former)) < quorum.MinVoters || len(hosts) > quorum.MaxVoters):
		return fmt.Errorf("%d coordinators cannot become %d", len(former), len(hosts))
	case nameOn(hosts, part.Host) != nameOn(former, part.Host):
		return fmt.Errorf("%s must keep its coordinator, or be restarted", part.Host)
	case slices.Equal(hosts, former):
		return nil
	}
	part.Coordinators = hosts
	c.mu.Lock()
	c.config.Part = &part
	c.mu.Unlock()
	b := c.config.partBuilder()
	for _, n := range c.Nodes() {
		flags := []string{"--coordinators", strings.Join(b.coordinators, ",")}
		if n.Role == view.Coordinator {
			flags = append(flags, "--etcd-peers", strings.Join(b.etcdPeers, ","))
		}
		c.mu.Lock()
		c.node(n.Name).Argv = WithFlags(n.Argv, flags)
		c.mu.Unlock()
		if n.Role == view.Coordinator {
			c.Terminate(n.Name)
		}
	}
	if path := filepath.Join(c.dir, ManifestFile); exists(path) {
		return writeJSON(path, c.Manifest())
	}
	return nil
}
