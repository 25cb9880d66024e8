package node

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station that finds no leader, and whose saved view is missing or out of date, borrows one from the stations that it hears from.
// Its groups would otherwise wait for it until the coordinators return.
//
// A view holds tokens, and a stolen station could forge one. So it is taken only if two stations send the same. It must also list
// this process's place, since only a coordinator can move a name. It is then used like the view in an old copy of the station's
// folder, except that the station lends it to nobody, and grants no leases: the view that it lost may have refused them.
// Partial views differ from station to station, so one that is out of date borrows the rows of single groups, and one that is missing is pieced together (pieces.go).

// A viewLoan is a station's attempt to borrow a view.
type viewLoan struct {
	offers map[string]*view.Update // by each station that has been heard from; nil until it has sent one
	rows   map[rowOffer]view.Group
	askAt  time.Duration
	taken  bool
	pieced bool
}

type rowOffer struct {
	from  string
	group city.StationID
}

func (l *viewLoan) noteCaller(name string) {
	if _, known := l.offers[name]; !known && trust.RoleOf(name) == view.Station {
		l.offers[name] = nil
	}
}

func (a *Attached) needsView() bool {
	o := &a.offline
	return a.registration.Self.Role == view.Station && !a.started && !o.reading && o.saved == nil && (!a.view.Offline || o.outOfDate() && !a.view.Partial())
}

// borrowed reports whether the station runs on another's view.
func (a *Attached) borrowed() bool { return a.view.Offline && a.offline.loan.taken }

func (a *Attached) askForViews(now Now) {
	l := &a.offline.loan
	if now.Mono < l.askAt {
		return
	}
	l.askAt = now.Mono + askInterval
	for _, name := range slices.Sorted(maps.Keys(l.offers)) {
		if l.offers[name] == nil {
			a.env.Send(name, &wire.LogsRequest{WantView: true})
		}
	}
}

func (a *Attached) lendView(to string) {
	if trust.RoleOf(to) == view.Station && a.started && !a.borrowed() {
		a.env.Send(to, &wire.LogsReply{View: a.view.Snapshot()})
	}
}

// borrowView takes an offered view in place of the saved one, once a second station has offered the same.
func (a *Attached) borrowView(now Now, from string, offer *view.Update) {
	o, self := &a.offline, a.registration.Self
	if _, asked := o.loan.offers[from]; !asked || !a.needsView() && !a.piecing() {
		return
	}
	o.loan.offers[from] = offer
	if offer.Cluster == nil || a.cluster != "" && a.cluster != offer.Cluster.ID || offer.Nodes.Put[self.Name].Place() != self.Place() {
		return
	}
	if offer.Cluster.Neighbourhood > 0 || o.loan.pieced {
		if a.view.City == nil || a.piecing() && a.view.Cluster.ID == offer.Cluster.ID {
			a.addPieces(now, from)
		}
		return
	}
	for _, name := range slices.Sorted(maps.Keys(o.loan.offers)) {
		if other := o.loan.offers[name]; name != from && other != nil && reflect.DeepEqual(essence(other), essence(offer)) {
			if revision := min(offer.Revision, other.Revision); revision > a.view.Revision {
				o.log.Warn("borrowing a view", "from", []string{from, name}, "revision", revision)
				o.saved, o.loan.taken = offer.Clone(), true
				o.saved.Revision = revision
				for id, row := range other.Groups.Put {
					o.saved.Groups.Put[id] = a.furtherRow(offer.Cluster.ID, id, offer.Groups.Put[id], row)
				}
				return
			}
		}
	}
}

// essence leaves out what differs between honest copies of one view. Commit indexes are asked for afterwards.
func essence(snapshot *view.Update) *view.Update {
	u := snapshot.Clone()
	u.Revision, u.LastKey, u.Signed = 0, 0, nil
	for id, g := range u.Groups.Put {
		u.Groups.Put[id] = g.WithoutProgress()
	}
	return u
}

// borrowRow puts a group's newer row in a partial view, once a second station has offered the same. All are then asked again.
func (a *Attached) borrowRow(from string, group city.StationID, row view.Group) {
	o := &a.offline
	for offer, other := range o.loan.rows {
		if offer.group == group && offer.from != from && reflect.DeepEqual(other.WithoutProgress(), row.WithoutProgress()) {
			o.log.Warn("borrowing a group's row", "group", group, "epoch", row.Epoch)
			a.view.Groups[group] = a.furtherRow(a.view.Cluster.ID, group, row, other)
			o.loan.taken = true
			clear(o.replied)
			return
		}
	}
	o.loan.rows[rowOffer{from, group}] = row
}
