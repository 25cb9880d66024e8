package webhook

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
)

// Allowlist is the URL prefixes under which an operator lets webhooks lie. With none, there are no
// webhooks: whoever may write a rule could otherwise make gateways post to anything that they can reach.
type Allowlist []*url.URL

// Allow checks an operator's prefixes.
func Allow(prefixes []string) (allowed Allowlist, err error) {
	for _, prefix := range prefixes {
		u, err := parseURL(prefix)
		if err != nil {
			return nil, err
		}
		if u.RawQuery != "" {
			return nil, fmt.Errorf("%q has a query, but only scheme, host, port and path are compared", prefix)
		}
		allowed = append(allowed, u)
	}
	return allowed, nil
}

// Check says why a webhook is not allowed, or returns nil. A prefix is compared by parts and
// whole path segments, so http://ops allows neither http://ops.example.com nor http://ops:81.
func (a Allowlist) Check(webhook string) error {
	u, err := parseURL(webhook)
	if err != nil {
		return err
	}
	for _, prefix := range a {
		if u.Scheme == prefix.Scheme && strings.EqualFold(u.Host, prefix.Host) &&
			strings.HasPrefix(u.Path+"/", strings.TrimSuffix(prefix.Path, "/")+"/") {
			return nil
		}
	}
	return errors.New("the operator has not allowed this URL; gateways take prefixes with --webhook-allow")
}

// parseURL refuses whatever a receiver might read as another path than the one that was compared.
func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.User != nil {
		return nil, fmt.Errorf("%q is not an http or https URL without a user name", text)
	}
	// Some receivers trim white space from a path, or read other scripts' dots and slashes as ours.
	if strings.ContainsFunc(u.Host+u.Path+u.RawQuery, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, fmt.Errorf("%q has a space, or something that is not ASCII", text)
	}
	if plain := strings.TrimSuffix(u.Path, "/"); u.RawPath != "" || strings.ContainsAny(plain, `\;%?#`) || plain != "" && path.Clean(plain) != plain {
		return nil, fmt.Errorf("the path of %q is not plain", text)
	}
	return u, nil
}
