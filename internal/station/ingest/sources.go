package ingest

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const maxRenewalBytes = 8 * lease.MaxParts

// MountSources adds the route by which sources renew their leases. The station's logic calls renew.
func (s *Server) MountSources(mux *access.Router, renew func(node.Now, lease.Renewal) lease.Outcome) {
	mux.HandleFunc(lease.Path, access.Send, only(http.MethodPost, func(w http.ResponseWriter, r *http.Request) {
		var renewal lease.Renewal
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(senderTimeout))
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRenewalBytes)).Decode(&renewal)
		if err == nil {
			err = renewal.Check()
		}
		if err != nil {
			refuse(w, http.StatusBadRequest, err.Error())
			return
		}
		renewal.Token = access.PrincipalOf(r.Context()).Name
		renewed := make(chan lease.Outcome, 1)
		s.do(func(now node.Now) { renewed <- renew(now, renewal) })
		select {
		case <-r.Context().Done():
		case outcome := <-renewed:
			switch outcome {
			case lease.Taken:
				w.WriteHeader(http.StatusNoContent)
			case lease.NoRoom:
				refuse(w, http.StatusConflict, lease.ErrNoRoom.Error())
			case lease.NotOwner:
				refuse(w, http.StatusConflict, lease.ErrNotOwner.Error())
			default:
				refuse(w, http.StatusServiceUnavailable, "this station cannot reach the coordinators: try another")
			}
		}
	}))
}
