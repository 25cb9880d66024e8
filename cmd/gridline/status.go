package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// listed is how many rows of a long table are shown unless all are asked for.
const listed = 10

const noLeader = "No coordinator leads. Readings and standing queries go on, but nothing can be changed."

type statusCommand struct {
	All bool `short:"a" help:"List every station, not only the busiest and those with problems."`
	jsonFlag
	flags.Cluster
}

func (c *statusCommand) Run(ctx context.Context, apiClient *client.Client) error {
	s, err := apiClient.Status(ctx)
	if err != nil {
		return err
	}
	return c.print(s, func(w *tabwriter.Writer) {
		if s.Leader == "" {
			fmt.Fprintln(w, noLeader)
			fmt.Fprintf(w, "%s knows %d queries and is connected to %d mergers.\n", s.Gateway.Name, s.Queries, len(s.Gateway.Mergers))
			listNotes(w, coordinatorNotes(&s))
			return
		}
		summarise(w, &s)
		sayWhoVotes(w, s.Coordinators)
		listRefusals(w, &s)
		listNotes(w, repairNotes(&s))
		listOffenders(w, s.Gateway)
		c.listStations(w, &s)
	})
}

func summarise(w io.Writer, s *api.Status) {
	readings := 0
	for _, g := range s.Groups {
		readings += g.Readings
	}
	fmt.Fprintf(w, "%d readings/s, %s. The leader is %s.\n", readings, counted(s.Queries, "query", "queries"), s.Leader)
	printLate(w, s)
	if s.MasksUnsure {
		fmt.Fprint(w, "\nThe cluster may have been put back from a snapshot. All windows are incomplete until a gateway has read the masks in the store of history.")
	}
	fmt.Fprint(w, "\n\n")
	for _, role := range []view.Role{view.Station, view.Merger, view.Gateway, view.Coordinator} {
		var all, up int
		var notes []string
		for _, n := range s.Nodes {
			if view.Role(n.Role) != role {
				continue
			}
			all++
			if n.Alive {
				up++
			}
			if problem := problemOf(n); problem != "" && len(notes) < listed {
				notes = append(notes, n.Name+" is "+problem)
			}
		}
		fmt.Fprintf(w, "%ss\t%d of %d up\t%s\n", role, up, all, strings.Join(notes, ", "))
	}
}

// A note says what is wrong with a node or a group, and what is being done about it.
type note struct{ subject, sentence string }

// coordinatorNotes are what the coordinators say of themselves while none leads.
func coordinatorNotes(s *api.Status) (notes []note) {
	for _, n := range s.Nodes {
		switch {
		case view.Role(n.Role) != view.Coordinator:
		case !n.Alive:
			notes = append(notes, note{n.Name, "It does not answer."})
		default:
			notes = append(notes, note{n.Name, cmp.Or(n.Repair, "It is up.")})
		}
	}
	return notes
}

// repairNotes are the leader's sentences on nodes and groups, and one on each silent source.
func repairNotes(s *api.Status) (notes []note) {
	for _, n := range s.Nodes {
		if n.Repair != "" {
			notes = append(notes, note{n.Name, n.Repair})
		}
		if n.History != "" {
			notes = append(notes, note{n.Name, n.History})
		}
	}
	for _, source := range s.Sources {
		if source.Silent {
			notes = append(notes, note{source.Name, "It is not being read. " + silentSourceAdvice(source.Name)})
		}
	}
	for _, g := range s.Groups {
		if g.Repair != "" {
			notes = append(notes, note{fmt.Sprint("group ", g.Group), g.Repair})
		}
	}
	return notes
}

func silentSourceAdvice(name string) string {
	return "Every answer is in doubt until it is back, and counts it in silent_stations. If it has ended for good: gridline forget " + name
}

// sayLeasesLapse is for a source that ends.
func sayLeasesLapse(leases *load.Leases) {
	for _, name := range leases.Taken() {
		fmt.Fprintln(os.Stderr, "This no longer reads its feed.", silentSourceAdvice(name))
	}
}

func listNotes(w io.Writer, notes []note) {
	if len(notes) > 0 {
		fmt.Fprintln(w)
	}
	for _, n := range notes[:min(len(notes), 2*listed)] {
		fmt.Fprintf(w, "%s: %s\n", n.subject, n.sentence)
	}
	if more := len(notes) - 2*listed; more > 0 {
		fmt.Fprintf(w, "... and %d more; --json lists them.\n", more)
	}
}

// listOffenders shows the nodes that have lately held up the most answers.
func listOffenders(w io.Writer, g api.GatewayStatus) {
	const offenders = 5
	var slow uint64
	for _, n := range g.Slow.ByStage {
		slow += n
	}
	if slow == 0 {
		return
	}
	fmt.Fprintf(w, "\n%d of the last %d answers at %s were slow.\n", slow, g.Slow.Answers, g.Name)
	fmt.Fprintln(w, "HELD UP BY\tIN\tANSWERS\tWORST DELAY")
	for _, o := range g.Slow.Offenders[:min(len(g.Slow.Offenders), offenders)] {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d ms (station %d, delivery %d, build %d, gateway %d)\n",
			o.Node, o.Stage, o.Answers, o.WorstMS, o.StationMS, o.DeliveryMS, o.BuildMS, o.GatewayMS)
	}
}

func problemOf(n api.NodeStatus) string {
	switch {
	case !n.Alive:
		return fmt.Sprintf("silent for %d s", n.SilentMS/1000)
	case n.Banned:
		return "banned"
	case n.Drained:
		return "drained"
	case n.Draining:
		return "draining"
	case n.SkewMS > 1000 || n.SkewMS < -1000:
		return fmt.Sprintf("%+d s off the cluster's time", n.SkewMS/1000)
	}
	return ""
}

// copies counts the members that have both the log and the older frames.
func copies(g api.GroupStatus) int { return len(g.Voting) - len(g.Copying) }

func (c *statusCommand) listStations(w io.Writer, s *api.Status) {
	nodes := map[string]api.NodeStatus{}
	for _, n := range s.Nodes {
		nodes[n.Name] = n
	}
	loadOf := func(g api.GroupStatus) *api.Load {
		return cmp.Or(nodes[cmp.Or(g.Leader, city.StationID(g.Group).Name())].Load, new(api.Load))
	}
	turnedAway := func(g api.GroupStatus) int { return loadOf(g).Rejected + loadOf(g).Refused }
	groups := slices.Clone(s.Groups)
	if !c.All {
		slices.SortStableFunc(groups, func(a, b api.GroupStatus) int {
			return cmp.Or(copies(a)-copies(b), turnedAway(b)-turnedAway(a), b.Readings-a.Readings)
		})
		groups = groups[:min(len(groups), listed)]
	}
	fmt.Fprintln(w, "\nGROUP\tREADINGS/S\tREFUSED/S\tSHED/S\tCORES\tLOG LED BY\tCOPIES\tEPOCH\tLAG\tSHARDS")
	for _, g := range groups {
		load := loadOf(g)
		fmt.Fprintf(w, "%d\t%d\t%d\t%d\t%.2f\t%s\t%d of %d\t%d\t%.1f s\t%d\n",
			g.Group, g.Readings, load.Rejected, load.Refused, load.CPU, cmp.Or(g.Leader, "nobody"), copies(g), len(g.Members), g.Epoch, float64(g.LagMS)/1000, len(g.Shards))
	}
	if more := len(s.Groups) - len(groups); more > 0 {
		fmt.Fprintf(w, "... and %d more; --all lists them.\n", more)
	}
}
