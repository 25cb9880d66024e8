// Package ingest is a station's ways in.
package ingest

import (
	"net/http"

	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
)

// A Station is the logic that settles readings.
type Station interface {
	// Offer hands over a batch, which may hold any values at all. The station calls settled exactly
	// once, as part of its logic and perhaps before Offer returns, with a status for each reading.
	// The readings are the station's to read until then, and the statuses are not kept afterwards.
	Offer(now node.Now, readings []reading.Reading, settled func([]reading.Status))
}

// A Server takes readings from senders and offers them to a station.
type Server struct{}

// New returns a server that reaches the station's logic through do.
func New(do func(func(node.Now)), station Station) *Server { return &Server{} }

// Mount adds the server's routes.
func (s *Server) Mount(mux *http.ServeMux) {}

// Collect offers the batches that wait in the sockets of busy streams.
func (s *Server) Collect(now node.Now) {}
