package node

import (
	"cmp"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// One station may be the only one whose view shows that a group's disks are old copies, so its word must be enough. But with an invented
// index, a stolen one could make the members give up their log. So with TLS the coordinators sign every row that they write.
// A row that follows a signed one is signed too. Any may follow one from before that, or of a former authority.

// A doubtedLog is what one station has said without a signature, and no other has borne out.
type doubtedLog struct {
	from string
	log  wire.KnownLog
}

func rowOf(log wire.KnownLog) view.Group {
	return view.Group{Epoch: log.Epoch, Committed: log.Committed, Signature: log.Signature}
}

func isFurther(row, than view.Group) bool {
	return cmp.Or(cmp.Compare(row.Epoch, than.Epoch), cmp.Compare(row.Committed, than.Committed)) > 0
}

// mayFollow reports whether an honest station could have a row that is further than an earlier one.
func (a *Attached) mayFollow(cluster string, id city.StationID, row, earlier view.Group) bool {
	signed := func(g view.Group) bool {
		return a.Notary != nil && trust.RoleOf(a.Notary.Signer(g.Statement(cluster, id), g.Signature)) == view.Coordinator
	}
	return signed(row) || !signed(earlier)
}

// furtherRow chooses between the rows that two stations have lent. What no signature covers needs the word of both.
func (a *Attached) furtherRow(cluster string, id city.StationID, first, second view.Group) view.Group {
	if isFurther(second, first) {
		first, second = second, first
	}
	if !a.mayFollow(cluster, id, first, second) {
		first, second = second, first
	}
	if first.Term != second.Term {
		first.Term = 0
	}
	first.Sealed, first.Bootstrapping = min(first.Sealed, second.Sealed), first.Bootstrapping && second.Bootstrapping
	return first
}

// believe returns as much as is credible of what a station says about a log. Without a signature, that is what a second has said too.
func (a *Attached) believe(from string, said wire.KnownLog) wire.KnownLog {
	o, own := &a.offline, a.view.Groups[said.Group]
	if !isFurther(rowOf(said), own) || a.mayFollow(a.view.Cluster.ID, said.Group, rowOf(said), own) {
		return said
	}
	other, doubted := o.doubted[said.Group]
	if !doubted || isFurther(rowOf(said), rowOf(other.log)) {
		o.doubted[said.Group] = doubtedLog{from, said}
	}
	switch {
	case !doubted || other.from == from:
		return wire.KnownLog{Group: said.Group}
	case isFurther(rowOf(said), rowOf(other.log)):
		said.Epoch, said.Committed, said.Row = other.log.Epoch, other.log.Committed, nil
	}
	return said
}
