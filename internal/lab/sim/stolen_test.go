package sim_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// A thief has a station's key, so it can change whatever that station sends. It may falsify or stall the groups in which the station
// has a seat. It must not stop a node, alter another group or a recorded second, or do harm that outlasts it.

const aYear = 365 * 24 * 3600

// A theft is that of one member of the first cell's home.
type theft struct {
	*cluster
	group  city.StationID
	thief  *machine
	honest []*machine // the other members
}

// forge has the thief change its messages from now on.
func (c *theft) forge(change func(to string, m wire.Message)) {
	earlier := c.Tap
	c.Tap = func(from, to string, m wire.Message) {
		earlier(from, to, m)
		if from == c.thief.Name {
			change(to, m)
		}
	}
}

// forgeLog has it change what it tells the others about the group's log.
func (c *theft) forgeLog(change func(*pairMessage)) {
	c.forge(func(_ string, m wire.Message) {
		if p, is := m.(*wire.Pair); is {
			forgePair(p, func(m *pairMessage) {
				if city.StationID(m.Group) == c.group {
					change(m)
				}
			})
		}
	})
}

func (c *theft) forgeEntries(change func(*wal.Entry)) {
	c.forgeLog(func(m *pairMessage) {
		for i := range m.entries {
			change(&m.entries[i])
		}
	})
}

// forgeReports has it change what it tells the coordinators about the group's epochs.
func (c *theft) forgeReports(change func(*epoch.Report)) {
	c.forge(func(_ string, m wire.Message) {
		if h, is := m.(*wire.Heartbeat); is && h.Epochs != nil {
			for i := range h.Epochs.Reports {
				if r := &h.Epochs.Reports[i]; r.Group == c.group {
					change(r)
				}
			}
		}
	})
}

// checkThefts has the member in a seat stolen, after the city has run for some time. A reading from before must be counted in the end.
func checkThefts(t *testing.T, seeds uint64, seat int, after time.Duration, scenarios map[string]func(*theft)) {
	t.Parallel()
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSeeds(t, seeds, func(c *cluster) {
				c.changeCity(keepAnHour)
				c.settle()
				recorded := c.awaitSaving(10 * s)
				c.record.Ack(recorded, reading.Saved)
				c.Run(s)
				members := c.firstMembers()
				stolen := &theft{c, c.city.Shard(0), members[seat], without(members, members[seat])}
				c.Every(100*ms, func() {
					c.offerOnce(stolen.honest[0].Do, stolen.honest[0].station, pick(c, c.freshReading, c.anyReading)())
				})
				c.Run(after)
				c.observeOnlyViews()
				stolenIn := c.Second()
				scenario(stolen)
				c.powerOff(stolen.thief)
				c.powerOff(c.all(view.Merger)...)()
				c.Run(5 * s)
				c.demandCounted(recorded)
				stolen.askAboutOtherGroups(stolenIn)
				c.audit()
			}, nil)
		})
	}
}

// askAboutOtherGroups asks, for each five seconds of the theft, about a cell of each group in which the thief has had no seat.
func (c *theft) askAboutOtherGroups(from reading.Second) {
	seated := func(e epoch.Epoch) bool { return e.Seat(c.thief.self.Station) >= 0 }
	for _, home := range c.city.Stations {
		cells := c.city.CellsOf(home.ID)
		if len(cells) == 0 || slices.ContainsFunc(c.view.Groups[home.ID].Epochs, seated) {
			continue
		}
		box := c.city.Grid.Bounds(cells[0]).Degrees()
		for end := from + 5; end < min(from+35, c.newestSealed()); end += 5 {
			c.create(api.Query{Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 1, PatienceS: new(2.0)}, end)
		}
	}
	c.Run(5 * s)
}

func TestAGroupRecoversOnceAStolenWriterThatSendsNonsenseIsGone(t *testing.T) {
	sending := func(data ...byte) func(*theft) {
		return func(c *theft) {
			c.forgeEntries(func(e *wal.Entry) { e.Data = data })
			c.Run(5 * s)
			c.powerOff(c.thief)
			c.Run(10 * s)
			c.demandSaving(c.honest[0])
			c.powerOff(without(c.all(view.Station), c.thief)...)()
			c.Run(5 * s)
			c.awaitSaving(takeoverLimit)
		}
	}
	checkThefts(t, 4, 0, 20*s, map[string]func(*theft){
		"entries of a newer version": sending(250, 1),
		"empty entries":              sending(),
		"entries that end too soon":  sending(1, 0xff, 0x7f, 0),
		"entries that later ones do not fit": func(c *theft) {
			var first []byte
			c.forgeEntries(func(e *wal.Entry) {
				if first == nil {
					first = e.Data
				}
				e.Data = first
			})
			c.Run(3 * s)
			c.powerOff(c.thief)
			c.Run(30 * s)
			c.demandSaving(c.honest[0])
		},
	})
}

func TestAGroupRecoversOnceAStolenWriterThatRunsFarAheadIsGone(t *testing.T) {
	long.Only(t, "it has many cases of over a minute")
	logging := func(change func(*pairMessage)) func(*theft) {
		return func(c *theft) {
			c.forgeLog(change)
			c.Run(3 * s)
			c.powerOff(c.thief)
			c.Run(20 * s)
			c.demandSaving(c.honest[0])
		}
	}
	checkThefts(t, 4, 0, 20*s, map[string]func(*theft){
		"with its seals":           logging(func(m *pairMessage) { m.Link.Second += aYear }),
		"with seals that overflow": logging(func(m *pairMessage) { m.Link.Second = math.MaxInt64 }),
		"with an hour of seals":    logging(func(m *pairMessage) { m.digests = make([]epoch.Hash, 3600) }),
		"with its mark":            logging(func(m *pairMessage) { m.Mark += aYear }),
		"with its end":             logging(func(m *pairMessage) { m.Mark += aYear; m.End = m.Mark + 1 }),
		"from the least second":    logging(func(m *pairMessage) { m.First, m.Link.Second = math.MinInt64, math.MinInt64 }),
		"with its readings": logging(func(m *pairMessage) {
			for i := range m.entries {
				m.entries[i].Second += aYear
			}
		}),
	})
}

// The others restart, so that the thief's evidence is asked for.
func TestAGroupRecoversOnceAStolenMemberThatReportsSecondsFarAheadIsGone(t *testing.T) {
	reporting := func(ahead reading.Second, then func(*cluster)) func(*theft) {
		return func(c *theft) {
			c.forgeReports(func(r *epoch.Report) {
				far := max(r.First, c.Second()) + ahead
				r.Sealed, r.Mark, r.End, r.Links = far, far, far+1, []epoch.Link{{Second: far}}
				if e := r.Evidence; e != nil {
					e.Mark, e.Note = far, far
				}
			})
			c.powerOff(c.honest...)()
			c.Run(15 * s)
			for _, e := range c.view.Groups[c.group].Epochs {
				if max(e.First, e.Record.Second) > c.Second()+10 {
					c.violation("epoch %v is far ahead: %s", e.ID, describeEpoch(&e))
				}
			}
			c.powerOff(c.thief)
			then(c.cluster)
			c.Run(40 * s)
			c.demandSaving(c.honest[0])
		}
	}
	checkThefts(t, 4, 0, 20*s, map[string]func(*theft){
		"a year":                     reporting(aYear, func(*cluster) {}),
		"a year, to a former leader": reporting(aYear, (*cluster).restartCoordinators),
		"almost an hour each time":   reporting(3500, func(*cluster) {}),
	})
}

// rewriteThePast has the thief claim, to its peers and the coordinators, a newer log with other frames from the beginning.
func (c *theft) rewriteThePast() {
	c.forgeLog(func(m *pairMessage) { m.Link.Head[0]++ })
	c.forgeReports(func(r *epoch.Report) {
		for i := range r.Links {
			r.Links[i].Head[0]++
		}
		if e := r.Evidence; e != nil {
			e.Position.Term, e.First, e.Seen = 99, 1, epoch.Link{Second: r.First}
		}
	})
	c.forge(func(_ string, m wire.Message) {
		switch m := m.(type) {
		case *wire.ChainReply:
			clear(m.Digests)
		case *wire.RepairReply:
			m.Frames = nil
		}
	})
}

func TestAStolenMemberCannotSpoilRecordedSeconds(t *testing.T) {
	telling := func(before func(c *theft, peer *machine)) func(*theft) {
		return func(c *theft) {
			before(c, c.honest[0])
			c.rewriteThePast()
			c.Run(30 * s)
		}
	}
	closeAnEpoch := func(c *theft) { c.forceAClose([]*machine{c.honest[1], c.honest[0], c.thief}, 15*s); c.Run(3 * s) }
	scenarios := map[string]func(*theft){
		"a peer restarts":   telling(func(c *theft, peer *machine) { c.powerOff(peer)() }),
		"both restart":      telling(func(c *theft, _ *machine) { c.powerOff(c.honest...)() }),
		"a peer was down":   telling(func(c *theft, peer *machine) { defer c.powerOff(peer)(); c.Run(40 * s) }),
		"a peer is emptied": telling(func(c *theft, peer *machine) { c.emptyDisks(peer) }),
		"a peer was cut off from the thief": telling(func(c *theft, peer *machine) {
			defer c.Impair(sim.Across(c.thief.Name, peer.Name), sim.Conditions{Cut: true})()
			c.Run(time.Minute)
		}),
		"after an outage":               telling(func(c *theft, _ *machine) { c.standStill(1, 15*s) }),
		"a peer restarts after a close": telling(func(c *theft, peer *machine) { closeAnEpoch(c); c.Run(6 * s); c.powerOff(peer)() }),
		"a peer is emptied after a close": telling(func(c *theft, peer *machine) {
			closeAnEpoch(c)
			c.restartEmpty(peer)
			c.Run(6 * s)
			c.powerOff(peer)()
		}),
		"a peer is put back to before a close": telling(func(c *theft, peer *machine) {
			putBack := c.copyDisks(peer)
			c.forceAClose([]*machine{c.thief, c.honest[1], peer}, 30*s)
			c.Run(90 * s)
			defer c.powerOff(peer)()
			putBack()
		}),
		"a peer restarts while the other is down": telling(func(c *theft, peer *machine) {
			c.After(80*s, c.powerOff(c.honest[1]))
			c.Run(time.Minute)
			c.powerOff(peer)()
		}),
		"both were copied": func(c *theft) {
			bringBack := (&copying{cluster: c.cluster, pair: c.honest}).stallAndCopy(0)
			c.rewriteThePast()
			bringBack()
		},
	}
	long.Only(t, "each case takes minutes of a city")
	t.Parallel()
	t.Run("the writer", func(t *testing.T) { checkThefts(t, 8, 0, time.Minute, scenarios) })
	t.Run("the spare", func(t *testing.T) { checkThefts(t, 8, 2, time.Minute, scenarios) })
}

// It says of the group's epoch all that a member could, while two members restart.
func TestAStolenStationCannotHarmAGroupInWhichItHasNoSeat(t *testing.T) {
	t.Parallel()
	for name, coordinatorsDownFor := range map[string]time.Duration{"with coordinators": 0, "without": 15 * s} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 4, func(c *cluster) {
				c.replaceAfter = time.Minute
				if len(c.city.Stations) == city.GroupSize {
					return
				}
				c.runScenario(func(c *cluster) {
					c.settle()
					members, e := c.firstMembers(), c.newestEpoch()
					stolen := &theft{cluster: c, thief: without(c.all(view.Station), members...)[0]}
					far := epoch.Link{Second: c.Second() + 1000}
					stolen.forge(func(_ string, m wire.Message) {
						switch m := m.(type) {
						case *wire.Heartbeat:
							if m.Epochs != nil {
								m.Epochs.Reports = append(m.Epochs.Reports, epoch.Report{
									ID: e.ID, Role: epoch.Writer, Term: 99, Links: []epoch.Link{far},
									Evidence: &epoch.Evidence{Position: epoch.Position{Term: 99}, First: 1, Mark: far.Second, Seen: far},
								})
							}
						case *wire.Pair: // Each message comes again, as if about that epoch.
							forged := *m
							forgePair(&forged, func(m *pairMessage) { m.Group, m.Epoch, m.Term = uint32(e.Group), e.Number, m.Term+1 })
							m.Data = slices.Concat(m.Data, forged.Data[pairPrefix:])
						}
					})
					if coordinatorsDownFor > 0 {
						c.later(coordinatorsDownFor, c.stopCoordinators())
					}
					c.Run(s)
					c.powerOff(members[:2]...)()
					c.Run(s)
					c.steady()
				})
			}, nil)
		})
	}
}

// The thief changes its messages to other stations at random, while those restart. Then it is gone, and they restart again.
func TestNoNodeStopsWhateverAStolenMemberSendsToOtherStations(t *testing.T) {
	checkThefts(t, 16, 0, 20*s, map[string]func(*theft){"at random": func(c *theft) {
		f, share := forger{rand.New(rand.NewPCG(c.seed, 0))}, pick(c.cluster, 0.02, 0.1, 0.5)
		c.forge(func(to string, m wire.Message) {
			for c.machine(to).self.Role == view.Station && f.Float64() < share {
				f.forge(m)
			}
		})
		for range 3 {
			c.Run(4 * s)
			c.powerOff(pick(c.cluster, c.all(view.Station)...))()
		}
		c.Run(3 * s)
		c.powerOff(c.all(view.Station)...)()
		c.Run(5 * s)
		c.powerOff(c.thief)
		c.Run(8 * s)
	}})
}
