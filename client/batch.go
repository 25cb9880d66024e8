package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
)

// A small gateway lacks the memory for all of an import's calls at once. Every call is safe to repeat, so a
// call that the gateway turns away is repeated after busyPause, for up to busyPatience.
const busyPause, busyPatience = time.Second, 2 * time.Minute

// Batches makes the calls of "gridline history import", which may change with that command. Other programs use Import.
type Batches struct {
	Client  *Client
	Archive bool // the calls are about the archive, and not about queries
}

// Manifests returns what has been imported already.
func (b Batches) Manifests(ctx context.Context, r api.ManifestRequest) ([]api.Manifest, error) {
	var reply api.Manifests
	err := b.call(ctx, http.MethodPost, "manifests", r, &reply)
	return reply.Bins, err
}

// WriteNote stores a note, and returns its name.
func (b Batches) WriteNote(ctx context.Context, n api.Note) (string, error) {
	var stored api.Extent
	err := b.call(ctx, http.MethodPost, "notes", n, &stored)
	return stored.Note, err
}

// ReadNote returns some bytes of one of a day's notes.
func (b Batches) ReadNote(ctx context.Context, dayMS int64, e api.Extent) ([]byte, error) {
	var n api.Note
	err := b.call(ctx, http.MethodGet, fmt.Sprintf("notes/%s?day_ms=%d&offset=%d&size=%d", segment(e.Note), dayMS, e.Offset, e.Size), nil, &n)
	return n.Data, err
}

// Import stores a batch, and says which of its bins were not taken.
func (b Batches) Import(ctx context.Context, batch *api.Batch) (result api.ImportResult, err error) {
	err = b.call(ctx, http.MethodPost, "batches", batch, &result)
	return result, err
}

// WriteArchive makes the archive's files of an hour from what has been imported for it.
func (b Batches) WriteArchive(ctx context.Context, hourMS int64) error {
	return Batches{Client: b.Client}.call(ctx, http.MethodPost, "archive", api.ImportedHour{StartMS: hourMS}, nil)
}

// FirstMap returns the map that a network query's imports into empty bins are matched with.
func (b Batches) FirstMap(ctx context.Context, network, query string) (api.NetworkMap, error) {
	return b.mapOf(ctx, network, "first_of="+url.QueryEscape(query))
}

// Map returns a version of a network's map.
func (b Batches) Map(ctx context.Context, network, version string) (api.NetworkMap, error) {
	return b.mapOf(ctx, network, "version="+url.QueryEscape(version))
}

func (b Batches) mapOf(ctx context.Context, network, choice string) (m api.NetworkMap, err error) {
	err = b.Client.callWithin(ctx, b.Client.options.Timeout+mapTimeout, http.MethodGet, "/v1/networks/"+segment(network)+"/map?"+choice, nil, &m)
	return m, err
}

// WriteSegments makes a network query's bins of an hour from what has been imported for it.
func (b Batches) WriteSegments(ctx context.Context, q api.BatchQuery, hourMS int64) error {
	return b.call(ctx, http.MethodPost, "segments", api.ImportedSegments{ImportedHour: api.ImportedHour{StartMS: hourMS}, Query: q}, nil)
}

func (b Batches) call(ctx context.Context, method, path string, in, out any) error {
	if route, parameters, _ := strings.Cut(path, "?"); b.Archive {
		path = route + "?archive=true&" + parameters
	}
	for began := time.Now(); ; {
		err := b.Client.callWithin(ctx, b.Client.options.Timeout+historyTimeout, method, "/v1/history/import/"+path, in, out)
		if StatusOf(err) != http.StatusTooManyRequests || time.Since(began) > busyPatience {
			return err
		}
		select {
		case <-time.After(busyPause/2 + rand.N(busyPause)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
