package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/gateway/signin"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/streets"
	"github.com/gridline/gridline/web"
)

type gatewayCommand struct {
	process.Options
	Name         string   `required:"" help:"This gateway's name, unique in the cluster."`
	WebhookAllow []string `env:"GRIDLINE_WEBHOOK_ALLOW" placeholder:"URL" help:"Prefixes of the URLs to which alerts may be posted. By default none."`
	Streets      string   `type:"path" placeholder:"FILE" help:"The streets for the web page, from \"gridline init\". By default none."`
	storeFlag
	signInFlag
	MemoryMB int `env:"GRIDLINE_MEMORY_MB" help:"The most memory to use. By default what the control group and the resource limits allow, and at most half of the machine's."`

	Page         web.Settings `embed:""`
	DemoControls string       `hidden:"" help:"The socket of the demo that started this gateway."`
}

type signInFlag struct {
	SignIn string `type:"path" env:"GRIDLINE_SIGN_IN" placeholder:"FILE" help:"Describes the OpenID Connect provider through which staff sign in: see docs/security.md. By default there are only tokens."`
}

// provider returns nil if there is none.
func (f signInFlag) provider() (*signin.Provider, error) {
	if f.SignIn == "" {
		return nil, nil
	}
	return signin.Load(f.SignIn)
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	webhooks, err := webhook.Allow(c.WebhookAllow)
	if err != nil {
		return fmt.Errorf("--webhook-allow: %w", err)
	}
	provider, err := c.provider()
	if err != nil {
		return err
	}
	var roads *streets.Map
	if c.Streets != "" {
		if roads, err = streets.Load(c.Streets); err != nil {
			return err
		}
	}
	p, err := process.Open(c.Options, view.Node{Name: c.Name, Role: view.Gateway})
	if err != nil {
		return err
	}
	history, err := c.openStore(c.Dir)
	if err != nil {
		return err
	}
	server := httpapi.New(ctx, p, httpapi.Options{Name: c.Name, Log: p.Log, Webhooks: webhooks, History: history, OwnMaps: store.Folder(c.Dir), Streets: roads, Dir: c.Dir})
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gateway.GCPercent)
	}
	server.Memory = p.LimitMemory(c.MemoryMB) / 2 // the rest is for requests, subscribers and garbage
	process.PreferHugePages(server.Memory)
	server.Control.SetCredentials(p.CoordinatorCredentials())
	server.Control.CurrentToken = p.CurrentRootToken
	server.Mount(p.Mux)
	c.Page.Demo = c.DemoControls != ""
	if c.Page.Demo {
		p.Mux.Handle(demo.Path, access.Administer, demo.Relay(c.DemoControls))
	}
	c.Page.SignIn = provider != nil
	if c.Page.SignIn {
		if p.Mux.Keyring().Disabled() {
			return errors.New("--sign-in: this cluster is open to all, so signing in would mean nothing; start its nodes with --root-token-file")
		}
		server.MountSignIn(p.Mux, provider, p.Log)
	}
	web.Mount(p.Mux, c.Page)
	p.Metrics.MustRegister(server.Collector())
	p.Ready(server.Healthy)
	return p.Serve(ctx, withStore(ctx, withMaps(ctx, server, c.Dir, history, p.Log), history, server.Control.SwapRecord))
}
