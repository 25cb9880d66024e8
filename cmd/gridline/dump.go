package main

import (
	"context"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/backup"
)

type dumpCommand struct {
	Folder string `arg:"" help:"Where to write queries.json, rules.json and networks.json. It must have none of them."`
	selectorFlag
	jsonFlag
	flags.Cluster
}

func (c *dumpCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if _, err := backup.KnownCluster(ctx, apiClient); err != nil {
		return err
	}
	f, err := backup.Present(ctx, apiClient)
	if err != nil {
		return err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return err
	}
	f = f.Where(c.Selector.parsed())
	f.LateS = f.LongestWaitS(city.GraceMS)
	if err := f.FetchMaps(ctx, apiClient); err != nil {
		return err
	}
	if err := f.Write(c.Folder); err != nil {
		return err
	}
	return c.say(map[string]any{"folder": c.Folder, "queries": len(f.Queries), "rules": len(f.Rules)},
		"%s and %s are in %s.", counted(len(f.Queries), "query", "queries"), counted(len(f.Rules), "rule", "rules"), c.Folder)
}
