//go:build linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// replaceAfter is so short that some ordinary faults outlast it, and a node returns in the middle of being replaced.
const replaceAfter = 6 * time.Second

// A testCluster is a cluster whose network and disks this process controls.
type testCluster struct {
	city    *city.City
	names   []string
	cluster *cluster.Cluster
	options client.Options
	network *network.Network
	drives  map[string]*drive.Drive
}

// newTestCluster returns a cluster that must be closed, even with an error.
func newTestCluster(ctx context.Context, o Options) (r *testCluster, err error) {
	r = &testCluster{drives: map[string]*drive.Drive{}}
	file := traffic.NewCity(o.Stations, o.Seed)
	file.HistoryBinS, file.LateS = binS, o.LateS
	if o.Archive {
		file.ArchiveDays = 1
	}
	if r.city, err = city.New(file); err != nil {
		return r, err
	}
	coordinators := cmp.Or(o.Coordinators, 3)
	r.names = slices.Concat(numbered(view.Coordinator, coordinators), numbered(view.Gateway, 2), numbered(view.Merger, o.Mergers), numbered(view.Station, o.Stations))
	if r.network, err = network.New(r.names); err != nil {
		return r, err
	}
	for _, name := range slices.Concat(r.names, []string{historyDrive}) {
		d, err := drive.Mount(filepath.Join(o.Dir, name))
		if err != nil {
			return r, err
		}
		r.drives[name] = d
	}
	r.cluster, err = cluster.Start(ctx, cluster.Config{
		City: r.city, Dir: o.Dir, Coordinators: coordinators, Mergers: o.Mergers, Binary: o.Binary, Security: cluster.Security{TLS: o.TLS},
		Host: r.network.Address, Enter: r.network.Enter, Args: o.nodeFlags,
	})
	if err == nil {
		r.options, err = r.cluster.Manifest().Options()
		r.options.Timeout = 5 * time.Second
	}
	return r, err
}

// get makes a request with the cluster's token. Its connection is closed when ctx ends.
func (r *testCluster) get(ctx context.Context, url string) (io.Reader, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.options.Token)
	response, err := (&http.Transport{TLSClientConfig: r.options.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func numbered(role view.Role, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%s-%d", role, i))
	}
	return names
}

func (o Options) nodeFlags(n cluster.Node) []string {
	flags := []string{"--machine", n.Name, "--volume-id", n.Name}
	switch {
	case n.Role == view.Coordinator:
		flags = append(flags, "--replace-after", replaceAfter.String())
	case n.Role == view.Station && !o.Timed:
		// The uplink is slightly less than a station needs to keep all that it receives at the surge's peak, so the planner must transfer
		// slots.
		const bitsPerReading = 380
		flags = append(flags, "--uplink-mbit", fmt.Sprint(float64(traffic.SurgeFactor*o.Rate/o.Stations*bitsPerReading)/1e6))
	}
	return flags
}

// named returns the nodes of a role.
func (r *testCluster) named(role view.Role) []string {
	return slices.DeleteFunc(slices.Clone(r.names), func(name string) bool { return !strings.HasPrefix(name, string(role)) })
}

func without(names []string, out ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(out, name) })
}

// dumpStacks saves what each node's goroutines are doing beside its log.
func (r *testCluster) dumpStacks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for _, n := range r.cluster.Nodes() {
		if body, err := r.get(ctx, n.HTTP+"/debug/pprof/goroutine?debug=1"); err == nil {
			stacks, _ := io.ReadAll(body)
			os.WriteFile(n.Log+".stacks", stacks, 0o600)
		}
	}
}

func (r *testCluster) close() {
	for _, d := range r.drives {
		d.SetMalfunction(drive.Malfunction{})
	}
	if r.cluster != nil {
		for _, name := range r.names {
			r.cluster.Kill(name)
		}
		r.cluster.Stop()
	}
	for _, d := range r.drives {
		d.Close()
	}
	if r.network != nil {
		r.network.Close()
	}
}
