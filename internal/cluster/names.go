package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
)

// A coordinator's name is its identity: its folder, its certificate and its vote go by that. Its place in a list only gives it a name
// at first. A machine then keeps the names with which it has served, so that a host can leave the list without renaming the others.

// namesFile has the list, as NAME=HOST, with which the machine last served.
const namesFile = "coordinators.json"

const giveNames = `give --coordinators as NAME=HOST, with the names that "gridline coordinators" lists`

// CoordinatorAt returns the name and the host of an entry in a list of coordinators, which is HOST or NAME=HOST.
func CoordinatorAt(list []string, i int) (name, host string) {
	if name, host, named := strings.Cut(list[i], "="); named {
		return name, host
	}
	return fmt.Sprint("coordinator-", i), list[i]
}

// nameOn returns the name of the coordinator that a list has on a host, or none.
func nameOn(list []string, host string) string {
	for i := range list {
		if name, at := CoordinatorAt(list, i); at == host {
			return name
		}
	}
	return ""
}

// nameAll returns a list as NAME=HOST. A host of the former list keeps its name, and one that takes another's place takes that one's name.
func nameAll(list, former []string) (named []string, _ error) {
	taken := map[string]bool{}
	for i, entry := range list {
		name, host := CoordinatorAt(list, i)
		switch kept := nameOn(former, host); {
		case entry != host:
		case kept != "":
			name = kept
		case len(list) == len(former):
			name, _ = CoordinatorAt(former, i)
		}
		switch {
		case trust.RoleOf(name) != view.Coordinator || name != filepath.Base(name) || host == "":
			return nil, fmt.Errorf("%q is neither a host, nor a name and a host such as coordinator-3=host-d", entry)
		case nameOn(named, host) != "":
			return nil, fmt.Errorf("%s is listed twice", host)
		case taken[name]:
			return nil, fmt.Errorf("two hosts would run %s: %s", name, giveNames)
		}
		named, taken[name] = append(named, name+"="+host), true
	}
	return named, nil
}

// nameCoordinators returns a part whose coordinators all have names. It changes nothing on the disk.
func (c *Cluster) nameCoordinators(part Part) (*Part, error) {
	var former []string
	if err := readJSON(filepath.Join(c.dir, namesFile), &former); replacesDamaged(err) {
		former = nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	byPlace, err := nameAll(part.Coordinators, nil)
	if err != nil {
		return nil, fmt.Errorf("--coordinators: %w", err)
	}
	folders, _ := fs.Glob(os.DirFS(c.dir), "coordinator-*")
	folders = slices.DeleteFunc(folders, func(name string) bool { return strings.HasSuffix(name, removedSuffix) })
	named, err := nameAll(part.Coordinators, former)
	if err != nil {
		// The hosts do not show who is who. The former list is merely outdated, and the nodes learn the rest from the coordinators.
		listed, own := nameOn(byPlace, part.Host) != "", nameOn(former, part.Host)
		if listed && !slices.Contains(folders, own) || !listed && own != "" {
			return nil, fmt.Errorf("--coordinators: %w", err)
		}
		slog.Warn("starting with the former coordinators", "coordinators", strings.Join(former, ","), "why", err)
		part.Coordinators = former
		return &part, nil
	}
	own := nameOn(named, part.Host)
	if own != "" && len(folders) > 0 && !slices.Contains(folders, own) && !slices.Contains(part.Coordinators, own+"="+part.Host) {
		return nil, fmt.Errorf("%s has the folder of %s, and this list would start %s beside it: %s", c.dir, folders[0], own, giveNames)
	}
	if !slices.Equal(named, byPlace) {
		slog.Warn("the coordinators keep their names: one with an empty folder needs this list", "coordinators", strings.Join(named, ","))
	}
	part.Coordinators = named
	return &part, nil
}

// keepNames is called once the machine serves, so that a mistyped list is not kept.
func (c *Cluster) keepNames() error {
	c.mu.Lock()
	part := c.config.Part
	c.mu.Unlock()
	if part == nil {
		return nil
	}
	return writeJSON(filepath.Join(c.dir, namesFile), part.Coordinators)
}
