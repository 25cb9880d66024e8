package main

import (
	"context"

	"github.com/gridline/gridline/internal/api"
	"github.com/gridline/gridline/internal/process"
	"github.com/gridline/gridline/internal/view"
)

type gatewayCommand struct {
	process.Options
	Name string `required:"" help:"This gateway's name, unique in the cluster."`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	p, err := process.Open(c.Options, view.Node{Name: c.Name, Role: view.Gateway})
	if err != nil {
		return err
	}
	server := api.New(p, api.Options{Name: c.Name, Log: p.Log})
	server.Mount(p.Mux)
	p.Metrics.MustRegister(server.Collector())
	p.Ready(server.Ready)
	go server.KeepTime(ctx)
	return p.Serve(ctx, server)
}
