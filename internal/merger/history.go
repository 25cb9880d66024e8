package merger

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/merger/recorder"
	"github.com/gridline/gridline/internal/platform/node"
)

func (m *Merger) newRecorder(e *engine) *recorder.Recorder {
	c := recorder.Config{
		Env: m.env, Name: m.config.Name, Log: m.config.Log,
		View: m.view, Layout: e.layout.ID, Territory: e.index, Queries: e.queries, Source: m.source, Delivered: m.clock.NewestDelivered, Workers: e.workers,
		HasRoom: func() bool { return m.historyStatus().WaitingBytes < m.memory.unbuilt }, RemakeBytes: m.config.MemoryLimit / 4,
		SpareRoom: m.stationsHaveSpareRoom,
	}
	if m.config.Store != nil {
		c.History = &history.History{Store: m.config.Store, Cluster: m.view.Cluster.ID, Log: m.config.Log, Upgrade: m.rowUpgrade()}
	}
	return recorder.New(c)
}

func (m *Merger) stationsHaveSpareRoom() bool { return m.spareRoom }

func (m *Merger) newArchiver(e *engine) *recorder.Archiver {
	first := m.view.Layouts[e.layout.ID].Territories[e.index].Mergers[0]
	return recorder.NewArchiver(recorder.ArchiverConfig{
		Env: m.env, Log: m.config.Log, View: m.view, Source: m.source, Homes: e.territory.Homes(),
		Archive: &archive.Archive{Store: m.config.Store, Cluster: m.view.Cluster.ID, City: m.view.City, Log: m.config.Log},
		Follows: func(now node.Now) bool { return m.partner.alive(now) == first },
	})
}

// historyStatus adds up all the recorders.
func (m *Merger) historyStatus() (all recorder.Status) {
	recorders := slices.Clone(m.draining)
	for _, e := range m.engines {
		recorders = append(recorders, e.recorder)
	}
	for _, r := range recorders {
		s := r.Status()
		all = recorder.Status{Problem: cmp.Or(all.Problem, s.Problem), WaitingBytes: all.WaitingBytes + s.WaitingBytes, Missing: all.Missing + s.Missing}
	}
	return all
}

// reportHistory sets the gauges of history, and returns any problem with its store.
func (m *Merger) reportHistory() string {
	all := m.historyStatus()
	all.Problem = cmp.Or(all.Problem, m.maps.Problem())
	for _, e := range m.engines {
		problem, missing := e.networks.Problem()
		all.Problem, all.Missing = cmp.Or(all.Problem, e.archiver.Problem(), problem), all.Missing+missing
	}
	m.metrics.missingBins.Set(float64(all.Missing))
	m.metrics.storeFailing.Set(float64(min(len(all.Problem), 1)))
	m.metrics.memory.WithLabelValues("bins").Set(float64(all.WaitingBytes))
	return all.Problem
}
