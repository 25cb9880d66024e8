package publish

import (
	"cmp"

	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// piecesPerPass bounds the pieces that one call sends to a node, and so the time for which heartbeats wait.
	piecesPerPass = 4
	// Pieces are sent to a node until this much is queued for it.
	pieceBacklogBytes = 4 << 20
)

// sendQueries sends a node some of the pieces that must go ahead of an update. It reports whether all have now been sent.
func (p *Publisher) sendQueries(now node.Now, m *recipient, a state.Audience, u *encodedUpdate) (all bool) {
	staged := &m.delivery.staged
	if staged.Since != u.needs.Since || staged.Began < max(1, u.needs.Began, p.state.OldestBase(a)) {
		*staged = wire.QueryTransfer{Since: u.needs.Since, Began: cmp.Or(u.needs.Since, u.revision), Through: u.needs.Since}
	}
	selection := querylog.Selection{AsOf: u.revision, Began: staged.Began}
	if a == state.Mergers {
		selection.Area = new(p.areas.reachOf(m.Name))
		if staged.Since == 0 && p.areas.preparing() {
			return false // Wait for the shards' boxes, or every merger would be sent every query.
		}
	}
	for n := 0; staged.Through < u.needs.Through; n++ {
		if n == piecesPerPass || p.env.Queued(m.Name) > pieceBacklogBytes {
			return false
		}
		piece := &wire.QueryPiece{QueryTransfer: *staged, After: staged.Through, AsOf: u.revision}
		piece.Changes.Pages, piece.Through = p.state.Queries.Piece(selection, piece.After)
		message := &wire.ViewUpdate{Leading: true, Piece: piece}
		if piece.After == 0 && a == state.Mergers && p.state.View.Partial() {
			message.Cluster = &p.state.View.Cluster // The merger can then give stations the city file while its queries are still coming.
		}
		if !p.env.Send(m.Name, message) {
			m.delivery.connected = false // until its next heartbeat
			return false
		}
		*staged, m.delivery.lastSent = piece.QueryTransfer, now.Mono
	}
	return true
}

// lostPiece reports whether a node that says it has some pieces of the current transfer should have more by now.
func (d *delivery) lostPiece(has wire.QueryTransfer) bool {
	due := d.expectedStaged
	return due.Through > due.Since && due.Continues(d.staged) && (!has.Continues(due) || has.Through < due.Through)
}
