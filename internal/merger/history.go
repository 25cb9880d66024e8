package merger

import (
	"cmp"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/recorder"
	"github.com/gridline/gridline/internal/model/view"
)

func (m *Merger) newRecorder(e *engine) *recorder.Recorder {
	c := recorder.Config{
		Env: loopback{m.env, m.config.Name, m.Receive}, Name: m.config.Name, Log: m.config.Log,
		View: m.view, Layout: e.layout.ID, Territory: e.index, Queries: e.queries, Admit: e.admit,
		Drop:    func(ids []string) { e.applyQueries(view.Changes[string, view.Query]{Drop: ids}) },
		Workers: e.workers, MaxBytes: m.memory.unbuilt, SpareBytes: m.budget.Spare,
	}
	if m.config.Store != nil {
		c.History = &history.History{Store: m.config.Store, Cluster: m.view.Cluster.ID, Log: m.config.Log}
	}
	return recorder.New(c)
}

// reportHistory sets the gauges of history, and returns any problem with its store.
func (m *Merger) reportHistory() string {
	var all recorder.Status
	for _, e := range m.engines {
		s := e.recorder.Status()
		all = recorder.Status{Problem: cmp.Or(all.Problem, s.Problem), WaitingBytes: all.WaitingBytes + s.WaitingBytes, Missing: all.Missing + s.Missing}
	}
	m.metrics.missingBins.Set(float64(all.Missing))
	m.metrics.storeFailing.Set(float64(min(len(all.Problem), 1)))
	m.metrics.memory.WithLabelValues("bins").Set(float64(all.WaitingBytes))
	return all.Problem
}
