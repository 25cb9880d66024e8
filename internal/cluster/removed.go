package cluster

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A node that an operator has removed would join anew if it were started again, and be given data on a machine that is about to be
// switched off. So the machine's folder keeps a mark for it, which outlasts a supervisor's restart and a reboot.

// CheckMayRestart returns an error if a node has stopped for good and has no mark, so that a restart would take its name again.
func (c *Cluster) CheckMayRestart() error {
	for _, n := range c.Nodes() {
		if c.Superseded(n.Name) && !exists(c.removalMark(n.Name)) {
			return fmt.Errorf("%w: %s no longer holds its name, and starting this machine again would take it back", node.ErrSuperseded, n.Name)
		}
	}
	return nil
}

const removedSuffix = ".removed"

func (c *Cluster) removalMark(name string) string { return filepath.Join(c.dir, name+removedSuffix) }

func (c *Cluster) markRemoved(name, why string, log *slog.Logger) {
	if err := disk.ReplacePrivate(c.removalMark(name), []byte(why+"\n")); err != nil {
		log.Error("cannot mark a node as removed, so do not start this machine again", "node", name, "error", err)
	}
}

// leaveOutRemoved drops the nodes that are marked, and fails if that leaves none.
func (c *Cluster) leaveOutRemoved() error {
	listed := len(c.nodes)
	c.nodes = slices.DeleteFunc(c.nodes, func(n Node) bool {
		marked := exists(c.removalMark(n.Name))
		if marked {
			slog.Warn("not starting a node that was removed: to add it anew, delete its mark", "mark", c.removalMark(n.Name))
		}
		return marked
	})
	if listed > 0 && len(c.nodes) == 0 {
		return fmt.Errorf("%w: this machine has been removed: to add it anew, delete %s", node.ErrSuperseded, c.removalMark("*"))
	}
	return nil
}
