package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/wallclock"
)

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Make a token, and print its secret, which is shown only once."`
	List   tokenListCommand   `cmd:"" help:"List the tokens, and who is signed in. With --json, their limits too."`
	Revoke tokenRevokeCommand `cmd:"" help:"End a token, and its connections. Its queries and rules stay."`
}

type tokenCreateCommand struct {
	Name    string         `arg:"" help:"Who or what the token is for."`
	Rights  []string       `required:"" enum:"send,read,manage,administer,monitor" placeholder:"RIGHT" help:"Any of send, read, manage, administer and monitor."`
	Limit   map[string]int `mapsep:"," placeholder:"NAME=N" help:"Limits other than the defaults, such as connections=5000. docs/reference/limits.md lists them."`
	Expires expiry         `placeholder:"WHEN" help:"When it ends: after a span such as 90d or 12h, or at the start of a date such as 2027-12-31. By default never."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

// An expiry is a span from now, or a date.
type expiry string

// UnmarshalText parses an expiry from the command line.
func (e *expiry) UnmarshalText(text []byte) error {
	const lastZone = -12 * 3600 // The city's zone is not known yet.
	*e = expiry(text)
	if e.millis(time.FixedZone("", lastZone)) <= time.Now().UnixMilli() {
		return fmt.Errorf("%q is neither a span such as 90d or 12h, nor a date to come such as 2027-12-31", text)
	}
	return nil
}

// millis returns 0 for no expiry.
func (e expiry) millis(zone *time.Location) int64 {
	if date, err := time.Parse(time.DateOnly, string(e)); err == nil {
		return wallclock.Reached(date, zone).UnixMilli()
	}
	var span flags.Duration
	if span.UnmarshalText([]byte(e)) != nil {
		return 0
	}
	return time.Now().Add(time.Duration(span) * time.Second).UnixMilli()
}

func describeExpiry(ms int64) string {
	at := localTime(ms)
	if ms == 0 {
		return "never"
	} else if at.Before(time.Now()) {
		return at.Format(time.DateTime) + " (expired)"
	}
	return at.Format(time.DateTime)
}

func (c *tokenCreateCommand) Run(ctx context.Context) error {
	grant := api.Grant{Rights: c.Rights}
	text, _ := json.Marshal(c.Limit)
	limits := json.NewDecoder(bytes.NewReader(text))
	limits.DisallowUnknownFields()
	if limits.Decode(&grant.Limits) != nil {
		return fmt.Errorf("--limit: not all of %s are limits; \"gridline token list --json\" shows their names", text)
	}
	apiClient, err := c.ProvideClient()
	if err != nil {
		return err
	}
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	grant.ExpiresMS = c.Expires.millis(localZone())
	token, err := apiClient.CreateToken(ctx, c.Name, grant)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Token %s may %s. Its secret is shown only now.\n", token.Name, strings.Join(token.Rights, ", "))
	return c.say(token, "%s", token.Secret)
}

type tokenListCommand struct {
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *tokenListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	tokens, err := apiClient.Tokens(ctx)
	if err != nil {
		return err
	}
	return c.print(api.TokenList{Tokens: tokens}, func(table *tabwriter.Writer) {
		fmt.Fprintln(table, "NAME\tRIGHTS\tMADE\tEXPIRES")
		for _, t := range tokens {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", t.Name, strings.Join(t.Rights, ","), localTime(t.CreatedMS).Format(time.DateTime), describeExpiry(t.ExpiresMS))
		}
	})
}

type tokenRevokeCommand struct {
	Name       string `arg:"" help:"The token's name, or user:NAME to sign a person out everywhere and revoke the tokens that they made. Those that may send keep that right."`
	KeepTokens bool   `help:"Only sign the person out."`
	jsonFlag
	flags.Cluster
}

func (*tokenRevokeCommand) Help() string {
	return `Sources that the token has named outlast it, and count as silent. Forget those that "gridline status" lists.`
}

func (c *tokenRevokeCommand) Run(ctx context.Context, apiClient *client.Client) error {
	revoke := apiClient.RevokeToken
	if c.KeepTokens {
		revoke = apiClient.EndSessions
	}
	if err := revoke(ctx, c.Name); err != nil {
		return err
	}
	return c.say(map[string]string{"token": c.Name, "state": "revoked"}, "%s is revoked.", c.Name)
}
