package ingest

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/node"
)

// listWriters serves the table by which a sender can send each reading straight to its group's writer.
func (s *Server) listWriters(w http.ResponseWriter, r *http.Request) {
	writers := s.askWriters(r.Context())
	if writers.Cluster == "" {
		refuse(w, http.StatusNotFound, "only a station that has joined a data centre lists the writers: send readings here")
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(writers) // An error means that the sender has gone.
}

func (s *Server) askWriters(ctx context.Context) api.Writers {
	told := make(chan api.Writers, 1)
	s.do(func(node.Now) { told <- s.Writers() })
	select {
	case writers := <-told:
		return writers
	case <-ctx.Done():
		return api.Writers{}
	}
}
