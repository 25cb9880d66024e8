package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A sourceLease is what the leader has heard of a source in its own term.
type sourceLease struct {
	since time.Duration   // when its first renewal came
	token string          // the token that came with the first renewal
	until []time.Duration // by part: when that part's lease runs out
}

func (l *leader) renewLeases(now node.Now, renewals []lease.Renewal) {
	sources := l.state.View.Cluster.Sources
	for _, r := range renewals {
		held := l.leases[r.Source]
		if r.Check() != nil || view.JudgeRenewal(sources, r.Source, r.Token) != lease.Taken {
			continue
		}
		if held != nil && view.FindSource(sources, r.Source) < 0 && !lease.MayRenew(r.Token, held.token) { // It is about to be added.
			continue
		}
		if held == nil {
			held = &sourceLease{since: now.Mono, token: r.Token}
			l.leases[r.Source] = held
		}
		held.until = append(held.until, make([]time.Duration, max(0, r.Of-len(held.until)))...)[:r.Of]
		for _, part := range r.Parts {
			held.until[part] = now.Mono + limits.NodeTimeout
		}
	}
}

// tendSources adds new sources to the cluster's row, and records whether each source is silent. A
// source's state does not change until all its parts have had time to renew their leases.
func (l *leader) tendSources(now node.Now, b *state.Batch) {
	was := cmp.Or(b.Cluster, &l.state.View.Cluster).Sources
	all := slices.Clone(was)
	for _, name := range slices.Sorted(maps.Keys(l.leases)) {
		if token := l.leases[name].token; view.JudgeRenewal(all, name, token) != lease.Taken {
			delete(l.leases, name)
		} else if view.FindSource(all, name) < 0 {
			added := view.Source{Name: name, ID: -1, Token: token, Owned: l.state.View.Cluster.Version >= version.Second}
			if n := len(all); n > 0 {
				added.ID = all[n-1].ID - 1
			}
			l.config.Log.Info("a new source holds a lease", "name", name, "token", token)
			all = append(all, added)
		}
	}
	for i := range all {
		held, since := l.leases[all[i].Name], l.registry.Started
		if held != nil {
			since = held.since
		}
		if held != nil && now.Mono < slices.Min(held.until) {
			all[i].Silent = false
		} else if now.Mono-since > limits.NodeTimeout {
			all[i].Silent = true
		}
	}
	if !slices.Equal(all, was) {
		l.putSources(b, all)
	}
}

func (l *leader) putSources(b *state.Batch, all []view.Source) {
	b.Cluster = new(*cmp.Or(b.Cluster, &l.state.View.Cluster))
	b.Cluster.Sources = all
}

func (l *leader) forgetSource(now node.Now, b *state.Batch, name string) *control.Failure {
	if held := l.leases[name]; held != nil && now.Mono < slices.Max(held.until) {
		return control.ErrConflict.WithDetail("%s is still running: stop it first", name)
	}
	delete(l.leases, name)
	all := slices.Clone(cmp.Or(b.Cluster, &l.state.View.Cluster).Sources)
	l.putSources(b, slices.DeleteFunc(all, func(s view.Source) bool { return s.Name == name }))
	return nil
}
