package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"reflect"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file serves the step of "gridline restore" in which a new cluster continues the history of an earlier one.

func (h *queryHandlers) continueHistory(ctx context.Context, in *struct{ Body api.Continuation }) (*reply[api.Continued], error) {
	r := &in.Body
	if slices.ContainsFunc(r.Masks, func(m api.Mask) bool { return m.ToMS <= m.FromMS }) {
		return nil, invalid("body.masks", "each to_ms must be after its from_ms")
	}
	t, err := h.history.takeoverOf(ctx, r)
	if err == nil {
		err = h.backend.control.Audit(ctx, "history.continue", fmt.Sprint(len(r.Queries), " queries"), r.Cluster)
	}
	if err != nil {
		return nil, err
	}
	var done api.Continued
	if r.Cluster != t.Cluster.ID {
		done, err = h.history.takeOver(ctx, t, r.Masks)
	}
	if err == nil && len(r.Queries) > 0 {
		err = h.giveHistories(ctx, t, r, &done)
	}
	return &reply[api.Continued]{done}, err
}

func (h *historyHandlers) takeoverOf(ctx context.Context, r *api.Continuation) (*succession.Takeover, error) {
	if _, _, err := h.Open(); err != nil {
		return nil, err
	} else if err := h.backend.catchUpToWrite(ctx); err != nil {
		return nil, err
	}
	t := &succession.Takeover{Store: h.Store, Log: h.Log, Of: r.Cluster, Moved: reading.SecondOf(r.MovedMS), Written: reading.SecondOf(r.WrittenMS), Waits: r.Waits}
	err := h.backend.do(func(now node.Now) error {
		t.Cluster, t.City, t.Now = h.backend.View().Cluster, h.backend.View().City, reading.SecondOf(h.backend.Millis(now))
		return h.backend.Ready(now)
	})
	if err == nil && t.Moved > t.Now {
		err = refuse(http.StatusConflict, "body.moved_ms", "it is in the future: restore once the senders have moved")
	}
	return t, err
}

// takeOver sets the masks before the cluster reads anything that they hide.
func (h *historyHandlers) takeOver(ctx context.Context, t *succession.Takeover, masks []api.Mask) (none api.Continued, _ error) {
	isNew := len(t.Cluster.Succession.Earlier) == 0
	if isNew { // Even if this fails, the queries that are restored next must get keys of their own.
		if _, err := h.backend.control.Call(ctx, &control.Request{SkipKeys: true}); err != nil {
			return none, err
		}
	}
	plan, err := useStore(ctx, h, func(ctx context.Context, kept *history.History) (_ *succession.Plan, err error) {
		if isNew {
			if t.Keys, err = h.ownKeys(ctx, kept); err != nil {
				return nil, err
			}
		}
		plan, err := t.Plan(ctx)
		if err == nil {
			err = addOldBinsAlone(ctx, t, plan)
		}
		var shared []view.SecondRange
		if err == nil && isNew {
			shared, err = h.oldSharedBins(ctx, plan)
		}
		if err == nil && isNew {
			err = h.carryMasks(ctx, t, plan, append(masks, compactor.MasksOfAllGroups(t.City, shared)...))
		}
		if err == nil {
			err = t.Claim(ctx, plan)
		}
		return plan, err
	})
	if err != nil {
		return none, refusalOfTakeover(err, t.Of)
	}
	if _, err := h.backend.control.Call(ctx, &control.Request{Succession: &plan.Succession}); err != nil {
		return none, err
	}
	h.noteChange()
	done := api.Continued{Notes: plan.Notes, Move: &api.Span{FromMS: plan.Move.From.Millis(), ToMS: (plan.Move.Through + 1).Millis()}}
	for _, f := range plan.Earlier {
		done.Folders = append(done.Folders, api.EarlierFolder{Cluster: f.Cluster, UntilMS: f.Until.Millis(), OtherCity: f.OtherCity})
	}
	return done, h.backend.catchUp(ctx)
}

func refusalOfTakeover(err error, cluster string) error {
	refusal, isRefusal := errors.AsType[succession.Refusal](err)
	switch {
	case isRefusal:
		return refuse(http.StatusConflict, "body.cluster", "%v", refusal)
	case errors.Is(err, succession.ErrNoHistory):
		return refuse(http.StatusNotFound, "body.cluster", "the store has no history in a folder %q; copy that there from the old cluster's store, and restore again", cluster)
	case errors.Is(err, succession.ErrOtherBins):
		return invalid("body.cluster", "%v", errors.Unwrap(err))
	}
	return err
}

// ownKeys returns, in order, the keys of this cluster's standing and deleted queries.
func (h *historyHandlers) ownKeys(ctx context.Context, kept *history.History) ([]uint64, error) {
	keys, _, err := h.Census(ctx)
	if err == nil {
		err = h.Migrate(ctx, kept)
	}
	if err != nil {
		return nil, err
	}
	defined, err := kept.Defined(ctx)
	maps.Copy(keys, defined)
	return slices.Sorted(maps.Keys(keys)), err
}

// masks returns all that have been acknowledged.
func (b *backend) masks(ctx context.Context) ([]api.Mask, error) {
	if err := b.catchUp(ctx); err != nil {
		return nil, err
	}
	return inspect(b, func(node.Now) []api.Mask { return control.MasksOf(b.View()) })
}

// carryMasks sets the earlier clusters' masks for the time before this one began, so that they
// can still be lifted. A mask that no group can take hides all groups for good.
func (h *historyHandlers) carryMasks(ctx context.Context, t *succession.Takeover, plan *succession.Plan, masks []api.Mask) error {
	set, err := h.backend.masks(ctx)
	if err != nil {
		return err
	}
	for _, m := range plan.Masks {
		masks = append(masks, m.Mask)
	}
	for _, m := range masks {
		m.ToMS = min(m.ToMS, t.Cluster.First.Millis())
		if m.ToMS <= m.FromMS || slices.ContainsFunc(set, func(s api.Mask) bool { return s.Covers(m) }) {
			continue
		}
		set = append(set, m)
		err := h.backend.control.Mask(ctx, control.Mask{Group: city.StationID(m.Group), Seconds: history.SecondsOf(m), Stored: true})
		if errors.Is(err, control.ErrConflict) {
			seconds := history.SecondsOf(m)
			seconds.From -= t.City.Schedule.Late() // These are the readings' own seconds, and no longer those of their arrival.
			plan.Hide(seconds)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// giveHistories changes each of a request's queries so that its bins are kept under the key that it names.
func (h *queryHandlers) giveHistories(ctx context.Context, t *succession.Takeover, r *api.Continuation, done *api.Continued) error {
	earlier, err := useStore(ctx, h.history, func(ctx context.Context, kept *history.History) (map[string]view.Continuation, error) {
		if _, err := h.history.NoteDeletions(ctx, kept, r.Cluster == kept.Cluster); err != nil {
			return nil, err
		}
		return historiesOf(ctx, kept, r)
	})
	listing, failure := h.backend.listing()
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	byID, byKey := map[string]*view.Query{}, map[uint64]*view.Query{}
	for row := range listing.All() {
		if q := &row.Query.Query; q.KeepsHistory() {
			byID[q.ID], byKey[q.HistoryKey()] = q, q
		}
	}
	misfits, err := h.history.misfitsOf(ctx, earlier, byID)
	if err != nil {
		return err
	}
	changes := map[string]view.Query{}
	give := func(q *view.Query, to view.Continuation) {
		next := *q
		next.Continues = to
		changes[q.ID], byID[q.ID], byKey[to.Key] = next, &next, &next
	}
	var refused, mapless refusals
	remade := t.City.Schedule.Retained(t.Now)
	// since returns after when a query that continues a history records its bins. After a move that is from the move's end on.
	since := func(q *view.Query) int64 {
		if done.Move == nil {
			return q.HistorySince()
		}
		return min(q.HistorySince(), done.Move.ToMS-1)
	}
	removed := 0
	for _, asked := range r.Queries {
		q, to := byID[asked.Query], earlier[asked.Query]
		holder := byKey[to.Key]
		if version := misfits.lostMaps[to.Key]; version != "" {
			mapless.add(asked.Query, refuse(http.StatusConflict, "body.queries",
				"the store lacks the map %s, so the bins that were matched to it are incomplete; copy the folder %s from the old cluster's store", version, networkfiles.Folder))
		}
		switch {
		case q == nil:
			refused.add(asked.Query, unknownQuery("body.queries", asked.Query))
		case to.Key == 0:
		case q.HistoryKey() == to.Key:
			if since(q) < q.HistorySince() {
				give(q, view.Continuation{Key: to.Key, Since: since(q)})
			}
			done.Queries++
		case slices.Contains(misfits.removed, to.Key): // Its new bins would be removed too, once the query is deleted.
			removed++
		case misfits.otherFilter[to.Key]:
			refused.add(q.ID, refuse(http.StatusConflict, "body.queries",
				"that history was recorded with other tags, filters or roads than the backup gives the query. An older gridline leaves out what it does not know: "+
					"take the backup with the cluster's own release. Or add them to the file, remove its member histories, and restore with --replace --unedited"))
		case holder != nil && !countsTheSame(holder, q):
			refused.add(q.ID, refuse(http.StatusConflict, "body.queries", "that history is of query %q, which counts other readings", holder.ID))
		case !r.Replace && q.FirstBin(reading.Second(t.City.HistoryBinS)) < remade:
			refused.add(q.ID, refuse(http.StatusConflict, "body.queries", "it has a history of its own here; with --replace it gets the backup's, and its own is kept like a deleted query's"))
		case holder != nil: // The two exchange their histories, so that each key has one query.
			give(q, view.Continuation{Key: to.Key, Since: holder.HistorySince()})
			give(holder, view.Continuation{Key: q.HistoryKey(), Since: q.HistorySince()})
			done.Queries++
		default:
			delete(byKey, q.HistoryKey())
			give(q, view.Continuation{Key: to.Key, Since: cmp.Or(to.Since, since(q))})
			done.Queries++
		}
	}
	if removed > 0 {
		done.Notes = append(done.Notes, fmt.Sprintf("%d queries begin a new history, since theirs was removed.", removed))
	}
	if done.Move != nil && done.Move.ToMS < remade.Millis() && len(changes) > 0 {
		done.Notes = append(done.Notes, "The stations no longer keep the time just after the move, so history may lack its bins.")
	}
	before := len(refused)
	err = h.storeContinuations(ctx, changes, &refused)
	done.Queries, done.Refused = max(0, done.Queries-(len(refused)-before)), append(refused, mapless...)
	return cmp.Or(err, h.backend.catchUp(ctx))
}

// misfits are what the store says against some histories, by their keys.
type misfits struct {
	removed     []uint64
	otherFilter map[uint64]bool
	lostMaps    map[uint64]string // a version that its bins name
}

// misfitsOf holds the histories that some queries are to continue against the store. A request's word is not enough, since the program
// that made the backup may have left out fields.
func (h *historyHandlers) misfitsOf(ctx context.Context, earlier map[string]view.Continuation, byID map[string]*view.Query) (misfits, error) {
	queries, onNetworks := map[uint64]*view.Query{}, map[uint64]bool{}
	for id, to := range earlier {
		if q := byID[id]; q != nil {
			queries[to.Key], onNetworks[to.Key] = q, q.Network != ""
		}
	}
	maps.DeleteFunc(onNetworks, func(_ uint64, is bool) bool { return !is })
	return useStore(ctx, h, func(ctx context.Context, kept *history.History) (m misfits, err error) {
		if m.removed, err = kept.Tombstones(ctx); err != nil {
			return m, err
		}
		m.otherFilter, err = kept.CountOtherwise(ctx, queries)
		if err == nil && len(onNetworks) > 0 {
			m.lostMaps, err = kept.LostMaps(ctx, onNetworks)
		}
		return m, err
	})
}

func (h *queryHandlers) storeContinuations(ctx context.Context, changes map[string]view.Query, refused *refusals) error {
	byOwner := map[string][]view.Query{} // the leader counts a request against one token's quota
	for _, q := range slices.SortedFunc(maps.Values(changes), func(a, b view.Query) int { return cmp.Compare(a.HistoryKey(), b.HistoryKey()) }) {
		q.Changed = &view.Change{Replaces: q.Key, FirstKey: q.FirstKey(), FirstCreated: q.FirstCreated()}
		byOwner[q.Owner] = append(byOwner[q.Owner], q)
	}
	for _, queries := range byOwner {
		if err := h.storeEach(ctx, queries, nil, refused); err != nil {
			return err
		}
	}
	return nil
}

// historiesOf returns, by id, the key that each of a request's queries is to continue. For a query that this cluster has deleted, it also says since when that was recorded.
func historiesOf(ctx context.Context, kept *history.History, r *api.Continuation) (map[string]view.Continuation, error) {
	var unknown []string
	ids := map[uint64]string{}
	all := map[string]view.Continuation{}
	for _, q := range r.Queries {
		if q.Generation == 0 {
			unknown = append(unknown, q.Query)
		} else {
			ids[q.Generation], all[q.Query] = q.Query, view.Continuation{Key: q.Generation}
		}
	}
	if len(unknown) > 0 {
		deleted, err := kept.ListDeleted(ctx, "", math.MaxInt, func(uint64, uint64) bool { return true })
		if err != nil {
			return nil, err
		}
		found, err := (&history.History{Store: kept.Store, Cluster: r.Cluster, Log: kept.Log}).GenerationsAt(ctx, unknown, r.AsOfMS, deleted)
		if err != nil {
			return nil, err
		}
		for id, key := range found {
			all[id] = view.Continuation{Key: key}
		}
	}
	if r.Cluster != kept.Cluster {
		return all, nil
	}
	deleted, err := kept.ListDeleted(ctx, "", math.MaxInt, func(first, _ uint64) bool { return ids[first] != "" })
	for _, d := range deleted {
		all[ids[d.FirstGeneration]] = view.Continuation{Key: d.FirstGeneration, Since: d.CreatedMS}
	}
	if err != nil || len(deleted) == 0 {
		return all, err
	}
	// A query that had itself been restored recorded from before its creation.
	return all, kept.EachRow(ctx, slices.Sorted(maps.Keys(ids)), func(first uint64, row *view.Query) {
		all[ids[first]] = view.Continuation{Key: first, Since: min(all[ids[first]].Since, row.HistorySince())}
	})
}

// countsTheSame reports whether two queries have the same bins.
func countsTheSame(a, b *view.Query) bool {
	subject := func(q *view.Query) view.Spec {
		return view.Spec{Area: q.Area, Network: q.Network, Epsilon: q.Epsilon, Filter: q.Filter, Course: q.Course, Against: q.Against}
	}
	return reflect.DeepEqual(subject(a), subject(b))
}
