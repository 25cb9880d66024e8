package succession

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A Refusal says why a cluster cannot continue another's history, and what to do instead.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// The errors of a history that no step would let this cluster continue as it is.
var (
	ErrNoHistory = errors.New("the store has no such folder")
	ErrOtherBins = errors.New("the other cluster had another history_bin_s")
)

const startAnew = "stop both, start this cluster on empty folders (keep its old ones), and restore again"

// longestUnstated is how much of its own time a cluster makes incomplete without being told when the senders moved.
const longestUnstated reading.Second = 3600

// A Takeover is a cluster's request to continue another's history.
type Takeover struct {
	Store   store.Store // as it is, and not Through
	Log     *slog.Logger
	Cluster view.Cluster
	City    *city.City
	Keys    []uint64 // of the cluster's own histories, in order

	Of    string         // the cluster that was backed up. It may have been continued since.
	Now   reading.Second // by the cluster's clock
	Moved reading.Second // unless 0, an operator's word that the senders have sent everything here since then

	Written reading.Second // how far the backup says that the bins must reach
	Waits   bool           // the backup says that some earlier bins waited for an absent station
}

// A Plan is what a cluster is to continue.
type Plan struct {
	view.Succession
	Masks []history.StoredMask // of the earlier clusters
	Notes []string
	// OfFormat8 says that the last cluster has never said that it runs, as releases up to 0.9.0 did not.
	OfFormat8 bool
}

// Plan reads the store, and changes nothing.
func (t *Takeover) Plan(ctx context.Context) (*Plan, error) {
	if own := t.Cluster.Succession; own.Has(t.Of) {
		p := &Plan{Succession: own}
		if t.Moved != 0 {
			p.Move = t.move()
		}
		return p, nil
	} else if len(own.Earlier) > 0 {
		return nil, refusef("this cluster already continues the history of cluster %s, and can continue no second one: restore with --no-history", own.Earlier[len(own.Earlier)-1].Cluster)
	}
	p := &Plan{}
	owner, err := t.findOwner(ctx, p)
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	if runs, err := owner.stillRuns(ctx); err != nil {
		return nil, err
	} else if runs {
		return nil, refusef("cluster %s still runs, and owns that history: stop it first, or restore with --no-history", owner.cluster)
	}
	t.Now += reading.Second(time.Since(asked) / time.Second) // Nobody owned the history during that wait either.
	if err := t.addFolder(ctx, p, owner.cluster); err != nil {
		return nil, err
	}
	if err := t.checkFit(ctx, p); err != nil {
		return nil, err
	}
	p.Move, p.OfFormat8 = t.move(), owner.renewedAt().IsZero()
	return p, nil
}

// move returns the seconds in which readings may have gone to either cluster. It has at least one second, so that the bin in which
// this cluster began is always incomplete.
func (t *Takeover) move() view.SecondRange {
	return view.SecondRange{From: t.Cluster.First, Through: max(t.Cluster.First, cmp.Or(t.Moved, t.Now))}
}

// findOwner follows the claims from the backed-up cluster to the present owner of its history, and returns the owner's listing. It
// gives the plan the folders that the owner continues, and the masks of every cluster on the way.
func (t *Takeover) findOwner(ctx context.Context, p *Plan) (ownerListing, error) {
	if entries, err := t.Store.List(ctx, t.Of); err != nil || len(entries) == 0 {
		return ownerListing{}, cmp.Or(err, ErrNoHistory)
	}
	var theirs view.Succession
	for cluster, seen := t.Of, map[string]bool{}; ; {
		seen[cluster] = true
		owner, err := listOwner(ctx, t.Store, cluster)
		if err == nil {
			err = owner.decode(ctx, earlierFile, &theirs)
		}
		masks, failure := t.historyOf(cluster).StoredMasks(ctx)
		if err := cmp.Or(err, failure); err != nil {
			return owner, err
		}
		p.Masks = append(p.Masks, masks...)
		claims := slices.DeleteFunc(claimsAmong(owner.entries), func(id string) bool { return id == t.Cluster.ID })
		switch {
		case theirs.Has(t.Cluster.ID):
			return owner, Refusal(ErrHandedOver(cluster).Error())
		case len(claims) == 0 || seen[claims[0]]:
			p.Succession = view.Succession{Earlier: theirs.Earlier, BinsAlone: theirs.BinsAlone}
			for _, span := range theirs.Hidden() {
				p.Hide(span)
			}
			return owner, nil
		}
		cluster, theirs = claims[0], view.Succession{}
		if err := owner.decode(ctx, claimPrefix+cluster, &theirs); err != nil {
			return owner, err
		}
	}
}

func (t *Takeover) historyOf(cluster string) *history.History {
	return &history.History{Store: t.Store, Cluster: cluster, Log: t.Log}
}

// addFolder adds the owner's folder to the plan, ending with the folder's last file. If the old cluster is
// started again, it fills the time that it was stopped with empty files, which must not count.
func (t *Takeover) addFolder(ctx context.Context, p *Plan, owner string) error {
	binsEnd, err := t.historyOf(owner).End(ctx)
	if err != nil {
		return err
	}
	archiveEnd, _, err := (&archive.Archive{Store: t.Store, Cluster: owner, City: t.City, Log: t.Log}).Survey(ctx)
	if err != nil {
		return err
	}
	end, first := max(binsEnd, archiveEnd), t.Cluster.First
	switch {
	case t.Moved != 0:
	case t.Waits && owner == t.Of:
		return refusef("when the backup was taken, the history of cluster %s waited for saved readings of an absent station. Start it again, do what \"gridline status\" says, "+
			"and take another backup; then %s. Or give those readings up, and say with --moved since when the senders have sent everything here", owner, startAnew)
	case binsEnd != 0 && binsEnd < t.Written:
		return refusef("the bins of cluster %s end at %s, and its saved readings need them up to %s. Start it again until \"gridline status\" reports nothing about history and that time has passed, "+
			"or finish copying its folder; then %s. Or give those readings up, and say with --moved since when the senders have sent everything here", owner, date(binsEnd), date(t.Written), startAnew)
	case end > first+1 && end <= first+reading.Second(t.City.Schedule.First()/time.Second)+1:
		return refusef("this cluster began a grace before its start, at %s, which would cut off what cluster %s stored until %s: start it on empty folders (keep its old ones) again once a grace has passed since then. "+
			"Or give that up with --moved", date(first), owner, date(end))
	case end > first+1:
		return refusef("cluster %s ran on after this one began at %s, and one history has one owner at a time: %s. "+
			"Or give up what it stored from then until %s, and say with --moved since when the senders have sent everything here", owner, date(first), startAnew, date(end))
	case t.Now-first > longestUnstated:
		return refusef("this cluster has run since %s, and all of that would become incomplete: say with --moved since when the senders have sent everything here", date(first))
	}
	p.Earlier = append(p.Earlier, view.EarlierFolder{Cluster: owner, Until: end})
	for i := range p.Earlier {
		p.Earlier[i].Until = min(p.Earlier[i].Until, first)
	}
	return nil
}

// checkFit checks that the earlier folders' bins can stand beside this cluster's, and finds the archives that cannot.
func (t *Takeover) checkFit(ctx context.Context, p *Plan) error {
	for i := range p.Earlier {
		folder := &p.Earlier[i]
		kept := t.historyOf(folder.Cluster)
		if entries, err := t.Store.List(ctx, folder.Cluster); err != nil {
			return err
		} else if len(entries) == 0 && i < len(p.Earlier)-1 {
			p.Notes = append(p.Notes, fmt.Sprintf("The store lacks the folder %s, which has the history from before %s. Copy it there.", folder.Cluster, date(folder.Until)))
		}
		if seconds, err := kept.BinSeconds(ctx); err != nil {
			return err
		} else if seconds != 0 && seconds != t.City.HistoryBinS {
			return fmt.Errorf("%w: %d", ErrOtherBins, seconds)
		}
		if shared, err := kept.HasAny(ctx, t.Keys); err != nil {
			return err
		} else if shared {
			return refusef("this cluster has given its queries generations that those of cluster %s had too: start it on empty folders (keep its old ones), and restore before you add any", folder.Cluster)
		}
		end, otherCity, err := (&archive.Archive{Store: t.Store, Cluster: folder.Cluster, City: t.City, Log: t.Log}).Survey(ctx)
		if err != nil {
			return err
		}
		folder.OtherCity = otherCity
		if end != 0 && !otherCity && !t.Cluster.Archive.On() {
			p.Notes = append(p.Notes, "The old archive is kept, but is read and expired only once this cluster has archive_days.")
		}
	}
	return nil
}

// Claim takes the history from its owner, with the maps in its folders. Of two clusters that do so at once, at most one succeeds, since each looks for the other after it has written.
func (t *Takeover) Claim(ctx context.Context, p *Plan) error {
	owner := p.Earlier[len(p.Earlier)-1].Cluster
	claim := ownerPath(owner, claimPrefix+t.Cluster.ID)
	if err := write(ctx, t.Store, claim, &p.Succession); err != nil {
		return err
	}
	after, err := listOwner(ctx, t.Store, owner)
	if err != nil {
		return err
	}
	if len(claimsAmong(after.entries)) > 1 && !t.Cluster.Succession.Has(owner) {
		return cmp.Or(t.Store.Remove(ctx, claim), refusef("another cluster is taking over the history of cluster %s too: stop that one, and restore again", owner))
	}
	for _, folder := range p.Earlier {
		if err := networkfiles.Recover(ctx, t.Store, folder.Cluster); err != nil {
			return err
		}
	}
	claimant := t.Cluster
	claimant.Succession = p.Succession
	return Describe(ctx, t.Store, &claimant)
}

func date(s reading.Second) string { return time.Unix(int64(s), 0).UTC().Format(time.RFC3339) }
