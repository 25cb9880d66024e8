package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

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
	return "A backup holds every standing query, alert rule and later grace, as JSON. It holds no readings and no tokens."
}

func (c *backupCommand) Run(ctx context.Context, apiClient *client.Client) error {
	b, err := backup.Take(ctx, apiClient)
	if err != nil {
		return err
	}
	if c.File == "-" {
		return b.Write(os.Stdout)
	}
	if aside, err := b.Save(c.File); err != nil {
		return err
	} else if aside != "" {
		fmt.Fprintf(os.Stderr, "%s held a backup of another cluster, which is now %s.\n", c.File, aside)
	}
	return c.say(map[string]any{"file": c.File, "queries": len(b.Queries), "rules": len(b.Rules)},
		"%d queries and %d rules are in %s.", len(b.Queries), len(b.Rules), c.File)
}

type restoreCommand struct {
	File      string `arg:"" help:"What \"gridline backup\" wrote, or - for standard input."`
	Replace   bool   `help:"Where an id is taken by another rule, or by a query that counts other readings, replace that one. Its subscribers' streams end."`
	NoHistory bool   `help:"Do not adopt the history and the archive of the cluster that was backed up."`
	Unedited  bool   `help:"For a backup of 0.7.0 or earlier: its queries have not been edited, so each may get the history of its id."`
	jsonFlag
	flags.Cluster
}

func (*restoreCommand) Help() string {
	return `A query that is there with another name, limit, window or percentiles is changed, and keeps its history. A new cluster adopts
the old one's history and archive, if they are in its store. A restore that was cut short can be run again.`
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
	if !c.JSON {
		fmt.Fprintf(os.Stderr, "Restoring %d queries and %d rules ...\n", len(b.Queries), len(b.Rules))
	}
	bar := newProgressBar("Adopting the history")
	result, err := b.Restore(ctx, apiClient, backup.Options{Replace: c.Replace, NoHistory: c.NoHistory, Unedited: c.Unedited, Progress: bar.show})
	bar.end()
	said := c.say(result, "%d queries and %d rules are in place.%s%s", result.Queries, result.Rules, describeAdded(result.AddedGracesMS), describeAdopted(result.Adopted))
	for _, line := range slices.Concat(result.Notes, result.Refused) {
		fmt.Fprintln(os.Stderr, line)
	}
	if err == nil && len(result.Refused) > 0 {
		err = fmt.Errorf("%d were refused", len(result.Refused))
	}
	return errors.Join(err, said)
}

func describeAdded(gracesMS []int) (text string) {
	for _, ms := range gracesMS {
		text += fmt.Sprintf("\nAdded the grace of %v.", graceSpan(ms))
	}
	return text
}

func describeAdopted(a backup.Adopted) (text string) {
	if a.Bins > 0 {
		text += fmt.Sprintf("\n%d queries have their history, with %d bins.", a.Queries, a.Bins)
	}
	if a.ArchiveFiles > 0 {
		text += fmt.Sprintf("\nThe archive has the old one's %d files.", a.ArchiveFiles)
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
