package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/router"
)

func TestAGroupInTroubleTakesBoundedRoomAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.nodes[1].isolate()
	c.nodes[2].isolate()
	receiver := c.nodes[4]
	stuck := c.city.CellsOf(1)[0]
	flood := make([]reading.Reading, 1<<14)
	unknown := 0
	for i := range flood {
		flood[i] = c.newVehicle(stuck, c.Millis())
	}
	const batches = 80
	for range batches {
		receiver.Do(func(now node.Now) {
			receiver.Offer(now, flood, func(statuses []reading.Status) {
				if !slices.ContainsFunc(statuses, func(s reading.Status) bool { return s != reading.Unknown && s != reading.Shed }) {
					unknown++
				}
			})
		})
	}
	if held, _ := receiver.router.Held(); held > router.MaxHeldPerGroup {
		t.Errorf("%d readings are held", held)
	}
	got := receiver.offer(c.newVehicle(c.city.CellsOf(3)[0], c.Millis()))
	c.Run(300 * ms)
	expect(t, got, reading.Saved)
	c.Run(limits.RoutingTimeout)
	if held, _ := receiver.router.Held(); unknown != batches || held > 0 {
		t.Errorf("%d of %d batches are unknown or shed, and %d readings are held", unknown, batches, held)
	}
}

func TestAnOwnerThatIsOfferedTooMuchRefusesTheExcessAndStillSeals(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	hot := c.nodes[0]
	hot.SetUplink(1 << 20) // enough to replicate some 30,000 readings a second
	c.Run(sec)
	for range 160 {
		readings := make([]reading.Reading, 2000)
		for i := range readings {
			readings[i] = c.newVehicle(0, c.Millis())
		}
		hot.offer(readings...)
		c.Run(25 * ms)
	}
	elsewhere := c.nodes[4].offer(c.newVehicle(9, c.Millis()))
	from := c.Second() + 1
	last := c.stop()
	expect(t, elsewhere, reading.Saved)
	c.mustHaveBeenPrompt(2 * sec)
	if saved := c.told[reading.Saved]; saved < 100_000 || c.told[reading.Unknown] == 0 {
		t.Errorf("senders were told %v", c.told)
	}
	if w := hot.findGroup(0).newestWriter(); w == nil {
		t.Error("it writes no more")
	} else if len(w.queue)+w.pendingBytes != 0 {
		t.Errorf("%d bytes wait, and %d are in flight", len(w.queue), w.pendingBytes)
	}
	c.first = from
	c.audit(last)
}

// stateUplink gives a station an uplink of some bytes a second, and tells it so.
func (s *testNode) stateUplink(width int) {
	s.SetUplink(width)
	s.meter.Usage = func(node.Now) node.Usage { return node.Usage{Uplink: s.Sending, UplinkLimit: float64(width)} }
}

// What waits for a partner that has lost power does not wait for the uplink, and no refusal can bring that partner back.
func TestAStationWithAnIdleUplinkServesOtherGroupsWhileItsOnlyPartnerIsOff(t *testing.T) {
	t.Parallel()
	checkOtherGroupsAreServed(t, func(c *cluster) { c.nodes[1].PowerOff() })
}

func TestAStationWithAnIdleUplinkServesOtherGroupsWhileItsOnlyPartnerHasASlowLink(t *testing.T) {
	t.Parallel()
	checkOtherGroupsAreServed(t, func(c *cluster) {
		c.Impair(sim.Across(c.nodes[0].Name, c.nodes[1].Name), sim.Conditions{PerByte: sec / 2000})
	})
}

func checkOtherGroupsAreServed(t *testing.T, troublePartner func(*cluster)) {
	c := newRing(t, 1)
	home := c.nodes[0]
	home.stateUplink(20_000)
	c.nodes[2].kill()
	c.Run(12 * sec)
	troublePartner(c)
	var ofHealthyGroup []*[]reading.Status
	for range 200 {
		for range 20 {
			home.offer(c.newVehicle(c.city.CellsOf(1)[0], c.Millis()))
		}
		ofHealthyGroup = append(ofHealthyGroup, home.offer(c.newVehicle(c.city.CellsOf(4)[0], c.Millis())))
		c.Run(100 * ms)
	}
	c.Run(2 * sec)
	unsaved := slices.DeleteFunc(ofHealthyGroup, func(got *[]reading.Status) bool { return slices.Equal(*got, []reading.Status{reading.Saved}) })
	if len(unsaved) > 0 {
		t.Errorf("%d of a healthy group's 200 readings are not saved, the first being %v", len(unsaved), *unsaved[0])
	}
}

func TestAWriterTakesNoMoreOfABurstThanItsUplinkSoonCarries(t *testing.T) {
	t.Parallel()
	const uplink = 10_000
	c := newRing(t, 1)
	home := c.nodes[0]
	home.stateUplink(uplink)
	c.Run(3 * sec)
	before := home.Sent
	for _, router := range c.nodes[1:] {
		var burst []reading.Reading
		for range 300 {
			burst = append(burst, c.newVehicle(c.city.CellsOf(0)[0], c.Millis()))
		}
		router.offer(burst...)
	}
	c.Run(500 * ms)
	if home.Sent-before > 3*uplink/2 {
		t.Errorf("it has queued %d bytes", home.Sent-before)
	}
}

func TestHistoryAndRepairTakeOnlyWhatLiveTrafficLeavesOfANarrowUplink(t *testing.T) {
	long.Only(t, "it simulates minutes of load")
	t.Parallel()
	const uplink, past = 75_000, 90
	asks := map[string]func(from, to reading.Second) wire.Message{
		mergerName:  func(from, to reading.Second) wire.Message { return &wire.FetchRequest{From: from, To: to} },
		"station-1": func(from, to reading.Second) wire.Message { return &wire.RepairRequest{From: from, To: to} },
	}
	for asker, ask := range asks {
		t.Run(asker, func(t *testing.T) {
			c := newRing(t, 1)
			hot := c.nodes[0]
			history := time.Duration(0)
			hot.SetUplink(uplink)
			c.fetched[hot.Name] = map[groupSecond]bool{}
			hot.meter.Usage = func(node.Now) node.Usage { return node.Usage{Uplink: hot.Sending - history, UplinkLimit: uplink} }
			c.Every(100*ms, func() {
				readings := make([]reading.Reading, 50)
				for i := range readings {
					readings[i] = c.newVehicle(0, c.Millis())
				}
				if !c.stopped {
					hot.offer(readings...)
				}
			})
			c.Run((past + 10) * sec)

			next, last := c.first, c.first+past
			began := c.Elapsed()
			var took time.Duration
			askAfter := func(through reading.Second) {
				next = through + 1
				if next > last {
					took = c.Elapsed() - began
					return
				}
				c.After(2*ms, func() { hot.Do(func(now node.Now) { hot.Receive(now, asker, ask(next, last)) }) })
			}
			c.Tap = func(from, to string, m wire.Message) {
				switch m := m.(type) {
				case *wire.FetchReply:
					askAfter(m.Through)
				case *wire.RepairReply:
					askAfter(m.Through)
				default:
					return
				}
				history += time.Duration(len(wire.EncodeOnce(m))) * sec / uplink // a real process leaves this traffic out of its usage too
			}
			askAfter(c.first - 1)
			c.Run(30 * sec)

			end := c.stop()
			t.Logf("%d s of history took %v; senders were told %v", past, took, c.told)
			hot.stateUplink(1 << 30) // for the audit
			c.Run(5 * sec)
			c.audit(end)
			c.mustHaveSavedAll()
			c.mustHaveBeenPrompt(sec)
			if took == 0 {
				t.Errorf("history came only up to second %d", next-c.first)
			}
		})
	}
}

// A backup that refused what its writer may send would hold the group up.
func TestAPairTakesAWholeCitysReadingsOfOneSecond(t *testing.T) {
	long.Only(t, "there are two million")
	t.Parallel()
	c, saved := newRing(t, 1), 0
	home, second := c.nodes[0], c.Second()
	for range 100 {
		home.Do(func(now node.Now) {
			home.Offer(now, c.lot(20_000, c.Millis()), func(statuses []reading.Status) {
				saved += len(slices.DeleteFunc(slices.Clone(statuses), func(s reading.Status) bool { return s != reading.Saved }))
			})
		})
		c.Run(10 * ms)
	}
	c.Run(2 * sec)
	if f := c.frames[groupSecond{0, second}]; saved != 2_000_000 || len(f.Shares) == 0 || len(f.Shares[0].Speeds) != saved || !home.writes(0) {
		t.Errorf("%d are saved, the frame has %d shares, and the station still writes: %v", saved, len(f.Shares), home.writes(0))
	}
}

func TestABurstOfResendsOnANarrowUplinkHasNoLiveReadingShed(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	router := c.nodes[3]
	router.stateUplink(125_000)
	c.Run(6 * sec)
	for range 50 {
		router.offer(c.lot(100, c.Millis()-4000)...)
	}
	router.want(c.lot(1, c.Millis()), reading.Saved)
}

// The kept readings are under a hundredth of what the uplink carries before they are too late.
func TestAStationThatWasCutOffHandsOnItsReadingsBesideASurge(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-cut-off-district-loses-kept-readings")
	c := newCluster(t, 1, withLate)
	sender, at, readings := c.others(c.members(0)...)[0], c.Second(), c.someReadings(300)
	sender.stateUplink(50_000)
	heal := c.Impair(sim.Around(sender.Name), sim.Conditions{Cut: true})
	sender.want(readings, slices.Repeat([]reading.Status{reading.Unknown}, len(readings))...)
	c.Every(100*ms, func() {
		live := c.newVehicles(1000)
		sender.Do(func(now node.Now) { sender.Offer(now, live, func([]reading.Status) {}) })
	})
	c.Run(3 * sec)
	heal()
	c.Run(time.Duration(at+44-c.Second()) * sec)
	if saved := len(c.members(0)[0].delayedSpeeds(at)); saved != len(readings) {
		t.Errorf("%d of %d kept readings are saved", saved, len(readings))
	}
}
