package signin

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/jsonfile"
)

// A Provider is an office's OpenID Connect provider, with the rights of its groups. It is also the form of the configuration file.
type Provider struct {
	Issuer       string `json:"issuer"`
	ClientID     string `json:"client_id"`
	ClientSecret string `json:"client_secret"` // empty for a public client

	// The groups that have each right. Each right includes the rights listed before it.
	Read       []string `json:"read"`
	Manage     []string `json:"manage"`
	Administer []string `json:"administer"`

	Scopes         []string `json:"scopes"` // besides openid
	NameClaim      string   `json:"name_claim"`
	GroupsClaim    string   `json:"groups_claim"`
	SessionMinutes int      `json:"session_minutes"`

	// EndWithProvider has no effect, since every session ends with the provider's. Files that were written for 0.9.0 may have the key.
	EndWithProvider bool `json:"end_with_provider"`

	Proxies []string `json:"proxies"` // addresses or networks whose X-Forwarded-For is believed
}

// Load reads a file that describes a provider. It does not contact that, so a gateway starts while it is down.
func Load(path string) (*Provider, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := &Provider{Scopes: []string{"email", "profile"}, NameClaim: "email", GroupsClaim: "groups", SessionMinutes: 600}
	if text, err = jsonfile.Text(text); err == nil {
		err = json.Unmarshal(text, p, json.RejectUnknownMembers(true))
	}
	if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
		err = fmt.Errorf("%q is an unknown key, or its value is of the wrong type; docs/reference/limits.md lists the keys", wrong.JSONPointer.LastToken())
	} else if err == nil {
		err = p.check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (p *Provider) check() error {
	const week = 7 * 24 * 60
	switch {
	case !isSecure(p.Issuer):
		return errors.New("issuer must be a URL that begins with https://, unless it is on this machine")
	case p.ClientID == "":
		return errors.New("client_id is missing")
	case len(p.Read)+len(p.Manage)+len(p.Administer) == 0:
		return errors.New("nobody could sign in: list groups under read, manage or administer")
	case p.SessionMinutes < 1 || p.SessionMinutes > week:
		return fmt.Errorf("session_minutes must be from 1 to %d", week)
	case slices.ContainsFunc(p.Proxies, func(proxy string) bool { return !networkOf(proxy).IsValid() }):
		return errors.New("each of proxies must be an IP address, or a network such as 10.0.0.0/24")
	}
	return nil
}

func isSecure(address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (u.Hostname() == "localhost" || ip.IsLoopback())
}

func (p *Provider) rightsOf(groups []string) []string {
	in := func(listed []string) bool {
		return slices.ContainsFunc(groups, func(group string) bool { return slices.Contains(listed, group) })
	}
	switch {
	case in(p.Administer):
		return []string{api.RightRead, api.RightManage, api.RightAdminister}
	case in(p.Manage):
		return []string{api.RightRead, api.RightManage}
	case in(p.Read):
		return []string{api.RightRead}
	}
	return nil
}
