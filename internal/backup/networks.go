package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/roads"
)

// A map can be hundreds of megabytes, so a folder's networks are compared by their versions, and downloaded only to be written, or if those differ.

// readNetworks checks each map, and finds its version.
func (f *Folder) readNetworks(path string, bodies map[string]jsontext.Value) error {
	for _, name := range slices.Sorted(maps.Keys(bodies)) {
		if other, twice := f.files[item{networkKind, name}]; twice {
			return fmt.Errorf("%s %q is also in %s", networkKind, name, other)
		}
		f.files[item{networkKind, name}] = path
		m, version, err := httpapi.ReadMap(bytes.NewBuffer(bodies[name]))
		if err == nil {
			err = httpapi.CheckID(name)
		}
		f.note(networkKind, name, err)
		if err == nil {
			f.Networks[name], f.versions[name] = &m, version
		}
	}
	return nil
}

// listNetworks gives a cluster's folder the versions of its networks.
func (f *Folder) listNetworks(ctx context.Context, apiClient *client.Client) error {
	networks, err := apiClient.Networks(ctx)
	for _, n := range networks {
		f.versions[n.Name] = n.Version
		if n.Stale {
			return errNoLeader
		}
	}
	return err
}

// FetchMaps gives a cluster's folder the maps of its networks.
func (f *Folder) FetchMaps(ctx context.Context, apiClient *client.Client) error {
	for name := range f.versions {
		m, err := apiClient.NetworkMap(ctx, name)
		if err != nil {
			return fmt.Errorf("the map of network %q: %w", name, err)
		}
		f.Networks[name] = &m
	}
	f.findIdleOnMaps()
	return nil
}

// findIdleOnMaps adds to the idle rules those that name a segment which has left a map of the folder.
func (f *Folder) findIdleOnMaps() {
	indexed := map[string]*roads.Network{}
	for id, r := range f.Rules {
		q := f.Queries[r.Query]
		if q == nil || len(r.Segments) == 0 || f.Networks[q.Network] == nil {
			continue
		}
		if indexed[q.Network] == nil {
			indexed[q.Network], _ = httpapi.NetworkOf(f.Networks[q.Network]) // The cluster says what is wrong with a map.
		}
		for i, n := 0, indexed[q.Network]; n != nil && i < len(r.Segments); i++ {
			_, found := n.Find(r.Segments[i])
			f.idle[id] = f.idle[id] || !found
		}
	}
}

// keepIDs gives the folder's unchanged streets the ids that they have in the cluster. A put does that too, so without it the two
// would never agree.
func (p *Plan) keepIDs(ctx context.Context, apiClient *client.Client) error {
	for name, m := range p.wanted.Networks {
		if version := p.present.versions[name]; version == "" || version == p.wanted.versions[name] || !roads.HasMadeIDs(m.Streets.Features) {
			continue
		}
		present, err := apiClient.NetworkMap(ctx, name)
		if err != nil { // The put may be meant to mend a lost map.
			continue
		}
		if p.wanted.versions[name], err = httpapi.KeepIDs(m, &present); err != nil {
			return fmt.Errorf("the map of network %q: %w", name, err)
		}
	}
	return nil
}

// networkSteps compares the networks. A new version takes the place of the old one without ending anything.
func (p *Plan) networkSteps(prunable *Folder) (steps []Step) {
	for name, version := range p.wanted.versions {
		switch present, exists := p.present.versions[name]; {
		case !exists:
			steps = append(steps, Step{Action: Add, Kind: networkKind, ID: name})
		case present != version:
			steps = append(steps, Step{Action: Change, Kind: networkKind, ID: name, Fields: []string{"map"}})
		default:
			p.Unchanged++
		}
	}
	for name := range prunable.versions {
		if _, named := p.wanted.files[item{networkKind, name}]; !named && !p.wanted.uses(name) {
			steps = append(steps, Step{Action: Delete, Kind: networkKind, ID: name})
		}
	}
	return steps
}

// uses reports whether one of the folder's queries is on a network.
func (f *Folder) uses(network string) bool {
	for _, q := range f.Queries {
		if q.Network == network {
			return true
		}
	}
	return false
}

// checkNetworks notes the queries whose network is neither in the folder nor in the cluster.
func (p *Plan) checkNetworks() {
	for id, q := range p.wanted.Queries {
		if q.Network != "" && p.wanted.versions[q.Network] == "" && p.present.versions[q.Network] == "" {
			p.wanted.note(queryKind, id, fmt.Errorf("network: there is no network %q", q.Network))
		}
	}
}

func (a *applier) sendNetwork(ctx context.Context, s Step) error {
	if s.Action != Add && a.revision != 0 {
		ctx = client.AsOf(ctx, a.revision)
	}
	if s.Action != Delete {
		_, err := a.client.PutNetwork(ctx, s.ID, *a.wanted.Networks[s.ID])
		return err
	} else if err := a.client.DeleteNetwork(ctx, s.ID); client.StatusOf(err) != http.StatusNotFound {
		return err
	}
	return nil
}

// networksFile has a line for each street, so that a change of the map is a small one in Git.
func networksFile(networks map[string]*api.NetworkMap) []byte {
	text, _ := json.Marshal(map[string]any{"networks": networks}) // they came as JSON
	const feature = `{"type":"Feature",`                          // which no text can hold, since its quotes would be escaped
	return append(bytes.ReplaceAll(text, []byte(feature), []byte("\n"+feature)), '\n')
}
