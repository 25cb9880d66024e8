package network

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads/tally"
)

const (
	loadTimeout = 2 * time.Minute
	reloadAfter = 2 * time.Second
	// A map that nobody has asked for is kept this long, since the territory that replaces a stopped one soon will.
	keepUnused = 10 * time.Second
	// One that no query is charged for any more is kept only until the merger's other territories have had their turn to ask.
	keepReleased = time.Second
)

// Maps are the versions of networks that a merger has loaded, for all its territories.
type Maps struct {
	Env   node.Env
	Files networkfiles.Copies
	Log   *slog.Logger

	versions map[string]*version
	loading  bool // one at a time, since indexing takes several times the memory of the result
}

// A version is one version of a network, loaded or being loaded.
type version struct {
	atlas           *tally.Atlas
	err             error
	keptTo, triedAt time.Duration
}

// Atlas returns a version, or nil until it is loaded. A version is kept only while it is asked for.
func (m *Maps) Atlas(now node.Now, c *city.City, name string) *tally.Atlas {
	if m.versions == nil {
		m.versions = map[string]*version{}
	}
	v := m.versions[name]
	if v == nil {
		v = new(version)
		m.versions[name] = v
	}
	v.keptTo = now.Mono + keepUnused
	if v.atlas != nil || m.loading || v.err != nil && now.Mono < v.triedAt+reloadAfter {
		return v.atlas
	}
	var atlas *tally.Atlas
	var err error
	m.loading = true
	m.Env.Background(func() { atlas, err = load(m.Files, c, name) }, func(now node.Now) {
		if err != nil && v.err == nil {
			m.Log.Error("cannot load a network, so its queries get gaps", "version", name, "error", err)
		}
		m.loading, v.atlas, v.err, v.triedAt = false, atlas, err, now.Mono
	})
	return nil
}

func load(files networkfiles.Copies, c *city.City, version string) (*tally.Atlas, error) {
	if files.Shared == nil {
		return nil, errors.New("this merger has no store of history, in which the networks' maps are")
	}
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	m, err := files.Read(ctx, version)
	if err != nil {
		return nil, err
	}
	return tally.NewAtlas(m, c)
}

// failure returns why a version could not be loaded, if it could not.
func (m *Maps) failure(name string) error {
	if v := m.versions[name]; v != nil {
		return v.err
	}
	return nil
}

// release notes that a territory no longer needs a version.
func (m *Maps) release(now node.Now, name string) {
	if v := m.versions[name]; v != nil {
		v.keptTo = now.Mono + keepReleased
	}
}

// Forget drops the versions that are no longer asked for.
func (m *Maps) Forget(now node.Now) {
	maps.DeleteFunc(m.versions, func(_ string, v *version) bool { return now.Mono > v.keptTo })
}

// Problem says why a version that is needed cannot be loaded, or is empty.
func (m *Maps) Problem() (problem string) {
	for _, v := range m.versions {
		if v.err != nil {
			problem = max(problem, v.err.Error())
		}
	}
	return problem
}
