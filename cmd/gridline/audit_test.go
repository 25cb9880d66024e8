package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/control"
)

func TestEveryChangeIsAuditedOnceThroughALeadersDeath(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Start(t, harness.City(3), nil), t.Context()
	options := c.ClientOptions()
	options.Token = strings.TrimSpace(string(c.Command("token create roads --rights read,manage,administer --expires 90d").MustSucceed(t)))
	roads := must(client.New(options))
	defer roads.Close()
	home := c.Target.City.Stations[0]
	q := api.Query{Area: api.Box(home.Lon, home.Lat, home.Lon+0.001, home.Lat+0.001), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 60}
	leader := c.AwaitStatus("a coordinator leads", func(s api.Status) bool { return s.Leader != "" }).Leader

	const writers, each = 4, 25
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			for i := range each {
				if writer == 0 && i == each/2 {
					c.Kill(leader)
				}
				c.Await("a query is registered", func() bool {
					_, err := roads.PutQuery(ctx, fmt.Sprint(writer, "-", i), q)
					return err == nil
				})
			}
		})
	}
	writing.Wait()
	bin := api.ImportedBin{StartMS: time.Now().Truncate(oneDay).Add(-2 * oneDay).UnixMilli()}
	var imported api.Import
	for i := range each {
		imported.Queries = append(imported.Queries, api.ImportedQuery{Query: fmt.Sprint("0-", i), Bins: []api.ImportedBin{bin}})
	}
	check(t, roads.ImportHistory(ctx, imported))
	check(t, roads.Mask(ctx, 0, bin.StartMS, bin.StartMS+1000))
	check(t, roads.RevokeToken(ctx, "roads"))

	var story, created []string
	for e, err := range c.Gateways.Audit(ctx, client.AuditSearch{}) {
		check(t, err)
		story = append(story, e.By+" "+e.Action)
		if e.Number != int64(len(story)) {
			t.Errorf("entry %d is %+v", len(story), e)
		} else if e.Action == "query.create" {
			created = append(created, e.Subjects...)
		} else if len(e.Subjects) > 20 {
			t.Errorf("an import fills the log with %+v", e)
		}
	}
	if got := strings.Join(slices.Compact(story), ", "); got != "(root) token.create, roads query.create, roads history.import, roads group.mask, roads token.delete" {
		t.Errorf("the log tells of %s", got)
	}
	slices.Sort(created)
	if len(created) != writers*each || len(slices.Compact(created)) != writers*each {
		t.Errorf("the log has the queries %s", created)
	}
	if table := string(c.Command("audit --subject 0-0 --action history --by roads --from 24h").MustSucceed(t)); !strings.Contains(table, "0-0: 25 bins, for 25 queries in all") || strings.Contains(table, "query.") {
		t.Errorf("the command prints\n%s", table)
	}
}

func TestTheAuditLogIsCopiedToTheStoreOfHistory(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.City(3), nil)
	leader := control.NewClient(c.Node("coordinator-0").HTTP, c.Node("coordinator-1").HTTP, c.Node("coordinator-2").HTTP)
	leader.SetCredentials(c.ClientOptions().Token, nil)
	const entries = 140 // of half a MB, which is more than the coordinators keep
	for range entries {
		check(t, leader.Audit(t.Context(), "large", "", append(slices.Repeat([]string{strings.Repeat("x", 1000)}, 499), "all")...))
	}
	c.Await("the coordinators have dropped the first entry", func() bool {
		_, dropped, _ := leader.ReadAudit(t.Context(), control.AuditStart{})
		return dropped > 0
	})
	c.Kill(c.AwaitStatus("a coordinator leads", func(s api.Status) bool { return s.Leader != "" }).Leader)
	var last int64
	for e, err := range c.Gateways.Audit(t.Context(), client.AuditSearch{Subject: "all"}) {
		check(t, err)
		if e.Number != last+1 {
			t.Fatalf("entry %d follows %d", e.Number, last)
		}
		last = e.Number
	}
	if last < entries {
		t.Errorf("the log ends at entry %d", last)
	}
}
