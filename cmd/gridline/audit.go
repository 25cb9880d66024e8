package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type auditCommand struct {
	From    flags.Moment `placeholder:"TIME" help:"Only from then on: a span before now such as 24h, a time of day, or RFC 3339."`
	After   int64        `placeholder:"NUMBER" help:"Only the entries after this one."`
	By      string       `placeholder:"NAME" help:"Only those of a token, or of a person such as user:ann@example.org."`
	Action  string       `help:"Only those whose action begins with this, such as query or query.delete."`
	Subject string       `placeholder:"ID" help:"Only those about a query, rule, token, node or group."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (*auditCommand) Help() string {
	return `It needs the right to administer, and a leading coordinator. Actions begin with query, network, alert, token, session, history, archive,
node, group, coordinator, late, time-zone or upgrade. A change that failed may have an entry. Changes to a machine's files have none.
While the history store cannot give the older entries, this prints the rest and fails. For a copy that outlasts the cluster, run regularly:

  gridline audit --json --after LAST_NUMBER >> audit.jsonl`
}

func (c *auditCommand) Run(ctx context.Context, apiClient *client.Client) (err error) {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	out := bufio.NewWriter(os.Stdout)
	table, lines := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), json.NewEncoder(out)
	defer func() { err = errors.Join(err, table.Flush(), out.Flush()) }()
	if !c.JSON {
		fmt.Fprintln(table, "NUMBER\tTIME\tBY\tACTION\tWHAT")
	}
	for e, err := range apiClient.Audit(ctx, client.AuditSearch{After: c.After, FromMS: c.From.Millis(localZone()), By: c.By, Action: c.Action, Subject: c.Subject}) {
		if err != nil {
			return err
		} else if c.JSON {
			_ = lines.Encode(e) // the writer keeps its first error
			continue
		}
		const named = 3
		what := strings.Join(e.Subjects[:min(len(e.Subjects), named)], ", ")
		if len(e.Subjects) > named {
			what += fmt.Sprintf(" and %d more", len(e.Subjects)-named)
		}
		if what != "" && e.Detail != "" {
			what += ": "
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", e.Number, localTime(e.TimeMS).Format(time.DateTime), e.By, e.Action, what+e.Detail)
	}
	return nil
}
