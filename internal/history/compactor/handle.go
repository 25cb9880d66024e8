package compactor

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync/atomic"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A Gateway is what the compactor needs of its node. Its methods need the node's lock.
type Gateway interface {
	View() *view.View // nil until the node has joined
	Ready(node.Now) error
	Millis(node.Now) int64
	HeardMasks() []view.SecondRange
	QueriesRevision() int64
	// Standing returns the standing queries, or only the queries that ask for a backfill. Any goroutine may iterate over the result.
	Standing(backfillsOnly bool) iter.Seq[*view.Query]
}

// An Env is all that work outside the node's lock may wait for, besides the store.
type Env interface {
	// Go runs work beside the node's logic, and then calls then with the node's lock held.
	Go(work, then func())
	// Locked calls f with the node's lock held. It fails if the node has stopped, or if f does.
	Locked(f func(node.Now) error) error
	// Call puts a request to the leading coordinator.
	Call(context.Context, *control.Request) (*control.Reply, error)
	// CatchUp waits until the view shows every change that has been acknowledged.
	CatchUp(context.Context) error
	// WithMemory calls work with the bytes that it may take.
	WithMemory(work func(bytes int))
}

// A Handle is a gateway's access to the history store, used both by requests and by the Compactor. Its methods must be called without the node's lock.
type Handle struct {
	Name    string      // of the gateway
	Store   store.Store // nil if it has none
	Log     *slog.Logger
	Gateway Gateway
	Env     Env
	Mergers ask.Mergers

	masksConfirmed atomic.Bool // the view has had all masks that the store calls for
}

var errNoStore = errors.New("this gateway has no store of history")

// Open returns the cluster's history and its city.
func (h *Handle) Open() (kept *history.History, c *city.City, err error) {
	err = h.Env.Locked(func(node.Now) error {
		v := h.Gateway.View()
		if h.Store == nil || v == nil {
			return errNoStore
		}
		kept, c = h.history(), v.City
		return nil
	})
	return kept, c, err
}

// history needs the node's lock.
func (h *Handle) history() *history.History {
	v := h.Gateway.View()
	return &history.History{
		Store: succession.Through(h.Store, &v.Cluster), Cluster: v.Cluster.ID, Log: h.Log,
		Masked: append(history.MaskedIn(v), h.Gateway.HeardMasks()...), Moved: v.Cluster.Succession.Hidden(), Upgrade: rowUpgrade(v), Networks: v.Networks,
	}
}

// Folder returns a cluster's own history, without the earlier histories that it continues.
func (h *Handle) Folder(cluster string) *history.History {
	return &history.History{Store: h.Store, Cluster: cluster, Log: h.Log}
}

// Source returns the past as the gateway knows it now, or nil if there is no archive.
func (h *Handle) Source() (s *ask.Source, err error) {
	err = h.Env.Locked(func(now node.Now) error {
		if err := h.Gateway.Ready(now); err != nil || !h.Gateway.View().Cluster.Archive.On() {
			return err
		} else if h.Store == nil {
			return errNoStore
		}
		s = h.source(now)
		return nil
	})
	return s, err
}

// source needs the node's lock.
func (h *Handle) source(now node.Now) *ask.Source {
	s := ask.SourceOf(h.Gateway.View(), h.Store, h.Log, h.Gateway.Millis(now), h.Mergers)
	s.MaskEverywhere(h.Gateway.HeardMasks())
	return s
}

// hasArchive reports whether source may be called. It needs the node's lock.
func (h *Handle) hasArchive(now node.Now) bool {
	return h.Gateway.View().Cluster.Archive.On() && h.Gateway.Ready(now) == nil
}

// fromView returns what f finds in the view.
func fromView[T any](h *Handle, f func(*view.View) T) (found T, err error) {
	err = h.Env.Locked(func(node.Now) error {
		found = f(h.Gateway.View())
		return nil
	})
	return found, err
}

func (h *Handle) call(ctx context.Context, r control.Request) error {
	_, err := h.Env.Call(ctx, &r)
	return err
}
