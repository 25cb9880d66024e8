package httpapi

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const shelvedJams = 40

func (h *host) jamMonitor() (m *monitor) {
	h.Do(func(node.Now) { m = h.alerts.monitors["jam"] })
	m.describe() // which waits until it has its states
	return m
}

// jamThroughOutage has more jams than a queue holds while the webhook is down, and stops the gateway once it has saved them.
func (r *outageTest) jamThroughOutage() (gateway string) {
	h := r.gateways[0]
	m := h.jamMonitor()
	m.mu.Lock()
	h.alerts.backlog.Memory = new(300_000)
	m.mu.Unlock()
	r.down.Store(true)
	for end := 1; end <= 2*shelvedJams; end++ {
		r.send(r.ok("q", end, reading.Speed(1900-end%2*1600)))
	}
	await(func() bool {
		if m.many != nil {
			due, _ := m.many.DueMS("q")
			return due > (testStart+2*shelvedJams).Millis() && m.many.saveAll(r)
		}
		if m.current().EndMS < (testStart + 2*shelvedJams).Millis() {
			return false
		}
		saved, _ := m.Save(r.t.Context(), 0)
		return saved
	})
	if m.shelf.Empty() {
		r.t.Fatal("all fit in the queue")
	}
	return r.stopGateway()
}

func (s *selectorMonitor) saveAll(r *outageTest) bool {
	for shard := range s.keys {
		if saved, _ := s.Save(r.t.Context(), shard); !saved {
			return false
		}
	}
	return true
}

// countJams brings the webhook back, and counts the jams that it hears of from start to end until nothing is owed.
func (r *outageTest) countJams(h *host) (n int) {
	r.down.Store(false)
	await(func() bool {
		m := h.jamMonitor()
		if m.many != nil {
			return len(r.posted) > 0 && m.many.batcher.Idle()
		}
		return m.notifier.Idle()
	})
	for fired := map[string]bool{}; len(r.posted) > 0; {
		if p := <-r.posted; p.Status == "firing" {
			fired[p.ID] = true
		} else if fired[p.ID] {
			n++
			delete(fired, p.ID)
		}
	}
	return n
}

func TestWhatOverflowsAQueueOutlastsItsGateway(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		if n := r.countJams(r.startAs(r.jamThroughOutage())); n != shelvedJams {
			t.Errorf("%d of %d jams were posted", n, shelvedJams)
		}
	})
}

func TestWhatOverflowsAQueueOutlastsItsRule(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		gateway := r.jamThroughOutage()
		r.mu.Lock()
		r.swap(&control.RecordWrite{Key: ruleRecord + "jam"})
		r.mu.Unlock()
		r.down.Store(false)
		r.startAs(gateway)
		r.next(map[string]bool{}, "q firing")
	})
}

// Alertmanager would take its resolutions for those of a later rule of the same id.
func TestAGatewayThatReturnsPostsAlertmanagerNothingOfADeletedRule(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		rule := r.gateways[0].jamMonitor().rule.Rule
		rule.WebhookFormat = api.AlertmanagerFormat
		r.must(r.client(0).DeleteRule(t.Context(), "jam"))
		r.must(errorOf(r.client(0).PutRule(t.Context(), "jam", rule)))
		r.catchUp()
		gateway := r.jamThroughOutage()
		r.mu.Lock()
		r.swap(&control.RecordWrite{Key: ruleRecord + "jam"})
		r.mu.Unlock()
		r.down.Store(false)
		r.startAs(gateway)
		folder, err := r.disk.Sub(gateway)
		r.must(err)
		owed, err := folder.Sub("owed")
		r.must(err)
		await(func() bool { names, _ := owed.List(); return len(names) == 0 })
		if n := len(r.posted); n > 1 { // The stopped gateway may have had one on its way.
			t.Errorf("%d notifications were posted", n)
		}
	})
}

func TestWhatOverflowsAQueueOutlastsItsGatewaysDisk(t *testing.T) {
	known.Bug(t, "a-full-queue-drops-alerts")
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		r.jamThroughOutage()
		if n := r.countJams(r.start()); n != shelvedJams {
			t.Errorf("%d of %d jams were posted", n, shelvedJams)
		}
	})
}

func TestWhatADeletedRuleOwesOutlastsTheNeedForItsRoom(t *testing.T) {
	known.Bug(t, "a-full-queue-drops-alerts")
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		m := r.startAs(r.jamThroughOutage()).jamMonitor()
		m.evicted.Store(true)
		r.must(r.client(0).DeleteRule(t.Context(), "jam"))
		select {
		case <-m.finished:
			if m.shelf.Empty() {
				t.Error("its pages are gone, and the webhook has had none")
			}
		case <-time.After(2 * resolveTimeout):
		}
	})
}
