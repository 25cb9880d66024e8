package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestHistoryAndRepairTakeOnlyWhatLiveTrafficLeavesOfANarrowUplink(t *testing.T) {
	const uplink, past = 75_000, 90
	asks := map[string]func(from, to reading.Second) wire.Message{
		merger:      func(from, to reading.Second) wire.Message { return &wire.FetchRequest{From: from, To: to} },
		"station-1": func(from, to reading.Second) wire.Message { return &wire.RepairRequest{From: from, To: to} },
	}
	for asker, ask := range asks {
		t.Run(asker, func(t *testing.T) {
			w := newTestCluster(t, 1)
			hot := w.nodes[0]
			history := time.Duration(0)
			hot.SetUplink(uplink)
			hot.station.meter.Usage = func(node.Now) node.Usage { return node.Usage{Uplink: hot.Sending - history, UplinkLimit: uplink} }
			w.Every(100*ms, func() {
				readings := make([]reading.Reading, 50)
				for i := range readings {
					readings[i] = w.reading(0, w.Millis())
				}
				if !w.stopped {
					hot.offer(readings...)
				}
			})
			w.Run((past + 10) * time.Second)

			next, last := firstSecond, firstSecond+past
			began := w.Elapsed()
			var took time.Duration
			askAfter := func(through reading.Second) {
				if next = through + 1; next > last {
					took = w.Elapsed() - began
					return
				}
				w.After(2*ms, func() { hot.Do(func(now node.Now) { hot.station.Receive(now, asker, ask(next, last)) }) })
			}
			w.Tap = func(from, to string, m wire.Message) {
				switch m := m.(type) {
				case *wire.FetchReply:
					askAfter(m.Through)
				case *wire.RepairReply:
					askAfter(m.Through)
				default:
					w.tap(from, to, m)
					return
				}
				history += time.Duration(len(wire.EncodeOnce(m))) * time.Second / uplink // a real process leaves this traffic out of its usage too
			}
			askAfter(firstSecond - 1)
			w.Run(30 * time.Second)

			end := w.stop()
			t.Logf("%d s of history took %v; the slowest frame %v; senders were told %v", past, took, w.slowestFrame(), w.told)
			w.audit(firstSecond, end)
			w.mustHaveSavedAll()
			w.mustBePrompt(time.Second)
			if took == 0 {
				t.Errorf("history came only up to second %d", next-firstSecond)
			}
		})
	}
}

func (w *testCluster) slowestFrame() (slowest time.Duration) {
	for at, when := range w.completeAt {
		slowest = max(slowest, when-time.Duration(at.second+1-firstSecond)*time.Second)
	}
	return slowest
}
