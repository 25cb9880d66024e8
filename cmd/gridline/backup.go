package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/backup"
)

type backupCommand struct {
	File string `arg:"" help:"Where to write the backup, or - for standard output."`
	jsonFlag
	flags.Cluster
}

func (*backupCommand) Help() string {
	return `A backup holds every standing query, alert rule, ban and mask, late_s and the audit log, as JSON. It holds no readings and no tokens.
It needs a leading coordinator, and a token that may read every webhook. If the file holds a backup of another cluster, or of changes
that this one has lost to a snapshot, that is first copied to a name with its time, such as queries.20270109T070000Z.json.`
}

func (c *backupCommand) Run(ctx context.Context, apiClient *client.Client) error {
	b, err := backup.Take(ctx, apiClient)
	if err != nil {
		return err
	}
	if err := b.AddAudit(ctx, apiClient); err != nil { // The queries must be saved even while the store is away.
		fmt.Fprintf(os.Stderr, "The backup lacks some or all of the audit log: %v\n", err)
	}
	if until := b.RunUntil(); !until.IsZero() {
		fmt.Fprintf(os.Stderr, "No readings are coming. Before a move, let the cluster run until %s, so that history has its last bin.\n", until.UTC().Format(time.RFC3339))
	}
	if b.HistoryWaits {
		fmt.Fprintln(os.Stderr, "History waits for readings of an absent station. Before a move, do what \"gridline status\" says, and take another backup.")
	}
	if c.File == "-" {
		return b.Write(os.Stdout)
	}
	if aside, err := b.Save(c.File); err != nil {
		return err
	} else if aside != "" {
		fmt.Fprintf(os.Stderr, "%s held a backup of another cluster, or of changes that this one may have lost. It is now %s.\n", c.File, aside)
	}
	return c.say(map[string]any{"file": c.File, "queries": len(b.Queries), "rules": len(b.Rules)},
		"%s are in %s.%s", queriesAndRules(len(b.Queries), len(b.Rules)), c.File, describeNetworks(len(b.Networks), "in it"))
}

type restoreCommand struct {
	File      string       `arg:"" help:"What \"gridline backup\" wrote, or - for standard input."`
	Replace   bool         `help:"Where an id is taken by another rule, or by a query that counts other readings, replace that one. Its subscribers' streams end."`
	NoHistory bool         `help:"Do not continue the history and the archive of the cluster that was backed up."`
	Moved     flags.Moment `placeholder:"TIME" help:"Since when the senders have sent everything to this cluster: a span before now such as 10m, a time of day, or RFC 3339. Its time up to then is incomplete. By default up to the first restore."`
	Unedited  bool         `help:"For a backup of 0.7.0 or earlier: its queries have not been edited, so each may get the history of its id."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (*restoreCommand) Help() string {
	return `A query that is there with another name, limit, window or percentiles is changed, and keeps its history. A new cluster continues
the old one's history and archive, if they are in its store and the old one has stopped. A restore that was cut short can be run again.

A shorter late_s is raised, and another cluster gets the bans, which both take the right to administer. The backup's own cluster gets the masks
that it lacks, even those that were lifted since. Queries' waits are rounded up to this cluster's grace_ms plus whole seconds. The audit log is not restored.

A query gets the history of the backed-up query with the same area, filters, weight and epsilon, so its id may be edited. If the old cluster ran on
after the new one began or stopped before its history was written, or the new one has run for over an hour, --moved is needed, and gives up the old cluster's later readings.
A query with bins of its own from before the retention keeps those, unless --replace is given. A cluster that was founded as the city's first cannot continue another.`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	b, err := c.read()
	if err != nil {
		return err
	}
	apiClient, err := c.ProvideClient()
	if err != nil {
		return err
	}
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	if !c.JSON {
		fmt.Fprintf(os.Stderr, "Restoring %s ...\n", queriesAndRules(len(b.Queries), len(b.Rules)))
	}
	result, err := b.Restore(ctx, apiClient, backup.Options{Replace: c.Replace, NoHistory: c.NoHistory, Unedited: c.Unedited, MovedMS: c.Moved.Millis(localZone())})
	said := c.say(result, "%s are in place.%s%s%s", queriesAndRules(result.Queries, result.Rules), describeNetworks(result.Networks, "in place"), describeRaise(result.RaisedLateS), describeHistory(result.History))
	for _, line := range slices.Concat(result.Notes, result.Refused) {
		fmt.Fprintln(os.Stderr, line)
	}
	if err == nil && len(result.Refused) > 0 {
		err = fmt.Errorf("%d were refused", len(result.Refused))
	}
	return errors.Join(err, said)
}

func queriesAndRules(queries, rules int) string {
	return counted(queries, "query", "queries") + " and " + counted(rules, "rule", "rules")
}

func describeNetworks(n int, where string) string {
	if n == 0 {
		return ""
	}
	return fmt.Sprintf("\n%s %s too.", counted(n, "network is", "networks are"), where)
}

func describeRaise(lateS int) string {
	if lateS == 0 {
		return ""
	}
	return fmt.Sprintf("\nRaised late_s to %d.", lateS)
}

func describeHistory(a backup.Continued) (text string) {
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	if a.Queries > 0 {
		text += "\n" + counted(a.Queries, "query has its", "queries have their") + " history."
	}
	for _, f := range a.Folders {
		if f.UntilMS > 0 {
			text += fmt.Sprintf("\nHistory up to %s is read from the store's folder %s. Do not remove that.", date(f.UntilMS), f.Cluster)
		}
	}
	if a.Move != nil {
		text += fmt.Sprintf("\nThe time of the move is incomplete, up to %s. If the senders had moved sooner, restore again with --moved.", date(a.Move.ToMS))
	}
	for _, note := range a.Notes {
		text += "\n" + note
	}
	return text
}

func (c *restoreCommand) read() (b *backup.Backup, err error) {
	var text []byte
	if c.File == "-" {
		text, err = io.ReadAll(os.Stdin)
	} else {
		text, err = os.ReadFile(c.File)
	}
	if err != nil {
		return nil, err
	}
	if b, err = backup.Parse(text); err != nil {
		return nil, fmt.Errorf("%s: %w", c.File, err)
	}
	return b, nil
}
