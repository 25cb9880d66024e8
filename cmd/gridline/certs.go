package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gridline/gridline/internal/platform/trust"
)

type certsCommand struct {
	Machine certsMachineCommand `cmd:"" help:"Make the secrets of one machine, from the same flags as \"gridline machine\"."`
	Node    certsNodeCommand    `cmd:"" help:"Make the secrets of nodes by name."`
}

func (*certsCommand) Help() string {
	return "The first use makes the cluster's authority and its root token in --authority. Keep that folder off the cluster's machines. " +
		"Each use makes a folder to copy to one machine, and using it again renews those certificates."
}

// issueFlags say where secrets come from and go.
type issueFlags struct {
	Authority string   `default:"gridline-authority" type:"path" placeholder:"DIR" help:"Folder of the cluster's authority and root token."`
	Out       string   `type:"path" placeholder:"DIR" help:"Folder for the machine's secrets. By default one named for its host, within --authority."`
	Alias     []string `placeholder:"HOST" help:"Further names or addresses by which clients reach the machine."`
	Days      int      `default:"730" help:"How long the certificates are good for."`
	jsonFlag
}

func (f *issueFlags) issue(host string, nodes []string) error {
	if len(nodes) == 0 || f.Days < 1 {
		return errors.New("there is nothing to make: a machine needs at least one node, and a certificate at least one day")
	}
	if f.Out == "" {
		f.Out = filepath.Join(f.Authority, host)
	}
	authority := trust.Secrets(f.Authority)
	if err := errors.Join(authority.MakeRootToken(), authority.MakeAuthority()); err != nil {
		return err
	}
	if err := authority.Issue(trust.Secrets(f.Out), nodes, append([]string{host}, f.Alias...), time.Duration(f.Days)*24*time.Hour); err != nil {
		return fmt.Errorf("making certificates: %w", err)
	}
	return f.say(map[string]any{"out": f.Out, "nodes": nodes, "ca": authority.CA(), "root_token_file": authority.RootToken()},
		"Made certificates for %d nodes. Copy %s to %s.\nClients need %s. The root token is in %s.", len(nodes), f.Out, host, authority.CA(), authority.RootToken())
}

type certsMachineCommand struct {
	partFlags
	issueFlags
}

func (c *certsMachineCommand) Run() error {
	if c.Host == "" {
		return errors.New("--host: say which machine the secrets are for")
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	return c.issue(c.Host, config.PartNames())
}

type certsNodeCommand struct {
	Names []string `arg:"" name:"name" help:"Nodes' names. Each begins with its role, as station-7 and gateway-north do."`
	Host  string   `required:"" help:"The name or address by which others reach their machine."`
	issueFlags
}

func (c *certsNodeCommand) Run() error { return c.issue(c.Host, c.Names) }
