package sim_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

const aYear = 365 * 24 * 3600

// stealFirstLeader has a thief change what the leader of the first cell's home appends to that log, for a few seconds.
func (c *cluster) stealFirstLeader(forge func(to string, m *wire.RaftMessage)) (thief *machine) {
	c.Tap = func(from, to string, m wire.Message) {
		if sent, ok := m.(*wire.Raft); ok {
			for i, message := range sent.Messages {
				if message.Group == c.city.Home(0) && len(message.Entries) > 0 && (thief == nil || thief.Name == from) {
					thief = c.machine(from)
					sent.Messages[i].Entries = slices.Clone(message.Entries)
					forge(to, &sent.Messages[i])
				}
			}
		}
		c.observe(from, to, m)
	}
	c.Run(3 * s)
	c.Tap = c.observe
	return thief
}

// demandSaving requires that the first cell's home saves a reading.
func (c *cluster) demandSaving(t *testing.T, at *machine) {
	var got []reading.Status
	r := reading.Reading{Vehicle: 1, Time: c.Millis(), Position: c.pointIn(0)}
	at.Do(func(now node.Now) {
		at.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) { got = slices.Clone(statuses) })
	})
	if c.Run(5 * s); !slices.Equal(got, []reading.Status{reading.Saved}) {
		g := c.firstRow()
		t.Errorf("seed %d: a reading of second %d is %v, in a log that begins at %d and has sealed %d", c.seed, r.Second(), got, g.First, g.Sealed)
	}
}

func (c *cluster) firstMembersBut(but *machine) []*machine {
	return slices.DeleteFunc(c.firstMembers(), func(m *machine) bool { return m == but })
}

// forgeReports has a thief change its reports of that group's logs.
func (c *cluster) forgeReports(thief *machine, forge func(*wire.GroupLoad)) {
	c.Tap = func(from, to string, m wire.Message) {
		if h, ok := m.(*wire.Heartbeat); ok && from == thief.Name && h.Station != nil {
			for i, load := range h.Station.Groups {
				if load.Group == c.city.Home(0) {
					forge(&h.Station.Groups[i])
				}
			}
		}
		c.observe(from, to, m)
	}
}

// reportFalsely has a thief change its reports of the first log for a while. Then it is gone, and the coordinators are restarted.
func (c *cluster) reportFalsely(thief *machine, forge func(*wire.GroupLoad)) {
	c.forgeReports(thief, func(load *wire.GroupLoad) {
		if load.Epoch == 0 {
			forge(load)
		}
	})
	c.Run(15 * s)
	c.powerOff(thief)
	c.restartCoordinators()
	c.Run(40 * s)
}

// eachSeed runs a scenario that makes its own demands.
func eachSeed(scenario func(*cluster)) {
	simulateAll(*firstSeed, seeds(2, 4), scenario, func(uint64, *cluster) bool { return true })
}

// entryOf returns an entry that needs no earlier one, with readings of a hundred vehicles in the first cell.
func (c *cluster) entryOf(second reading.Second) []byte {
	b := packed.NewBatch(nil, second, 0)
	for vehicle := range uint64(100) {
		b = b.Append(packed.Record{Vehicle: vehicle})
	}
	entry, _ := ledger.BatchesEntry(packed.NewEncoder(&c.city.Grid, 0), nil, b)
	return entry
}

func TestAGroupRecoversFromAStolenLeaderThatSealsFarAhead(t *testing.T) {
	t.Parallel()
	snapshot := func(c *cluster, m *wire.RaftMessage, sealed reading.Second, jumps ...view.Jump) {
		state, _ := cbor.Marshal(map[string]any{"Sealed": sealed, "Accepted": sealed, "Jumps": jumps})
		m.Type, m.Entries = int32(raftpb.MsgSnap), nil
		m.Snapshot = &wire.Snapshot{At: wire.Position{Term: m.Term, Index: m.Index + 100}, State: append([]byte{2}, state...)}
		m.Snapshot.Membership.Voters = c.firstRow().Members
	}
	for name, forge := range map[string]func(*cluster, *wire.RaftMessage){
		"in an entry":   func(c *cluster, m *wire.RaftMessage) { m.Entries[0].Data = ledger.SealEntry(c.Second() + aYear) },
		"in a snapshot": func(c *cluster, m *wire.RaftMessage) { snapshot(c, m, c.Second()+aYear) },
		"in a lost jump": func(c *cluster, m *wire.RaftMessage) {
			snapshot(c, m, c.Second(), view.Jump{From: c.firstRow().Sealed, Through: math.MaxInt32, Lost: true})
		},
		"in a jump whose start overflows": func(c *cluster, m *wire.RaftMessage) {
			snapshot(c, m, c.Second(), view.Jump{From: math.MinInt64, Through: 1, Lost: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(func(c *cluster) {
				c.settle()
				thief := c.stealFirstLeader(func(_ string, m *wire.RaftMessage) { forge(c, m) })
				c.powerOff(thief)
				c.Run(20 * s)
				c.demandNoVoid(t)
				c.demandSaving(t, c.firstMembersBut(thief)[0])
			})
		})
	}
}

// Its log's seals look far ahead to it, until they are recorded or the clocks are set.
func TestAnEmptyMemberCatchesUpOnceTheClocksAreNoLongerHoursBehind(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.settle()
		c.Run(60 * s)
		setClocks := func(skew time.Duration) {
			for _, m := range c.all(view.Station) {
				m.Skew = skew
			}
		}
		members := c.firstMembers()
		setClocks(-5 * time.Hour)
		c.emptyDisks(members[2])
		c.Run(15 * s)
		setClocks(0)
		c.Run(15 * s)
		c.powerOff(members[0])
		c.Run(5 * s)
		c.demandSaving(t, members[2])
	})
}

// setAllClocks puts every clock off the true time by the same amount.
func (c *cluster) setAllClocks(skew time.Duration) {
	for _, m := range c.machines {
		m.Skew = skew
	}
}

// demandLogOnAllMembers requires that the first cell's home has lost no log, and that all its members vote.
func (c *cluster) demandLogOnAllMembers(t *testing.T, members []*machine) {
	lost, behind := c.firstRow().LostAt != 0, false
	for _, m := range members {
		c.forgeReports(m, func(load *wire.GroupLoad) { behind = behind || !load.Voting })
		c.Run(2 * s)
	}
	if lost || behind {
		t.Errorf("seed %d: the log is lost: %v; a member has not caught up: %v", c.seed, lost, behind)
	}
}

// The first must catch up although its log's seals look far ahead to it, or the second would be one too many.
func TestALogOutlivesTwoDisksInTurnWhileTheClocksAreHoursBehindIt(t *testing.T) {
	t.Parallel()
	for name, skews := range map[string][]time.Duration{"they step back": {-5 * time.Hour}, "they were ahead": {5 * time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(func(c *cluster) {
				c.settle()
				members := c.firstMembers()
				for _, skew := range skews {
					c.setAllClocks(skew)
					c.Run(6 * s)
				}
				for _, m := range members[:2] {
					c.emptyDisks(m)
					c.Run(15 * s)
				}
				c.demandLogOnAllMembers(t, members)
			})
		})
	}
}

// Nothing records the last seals, so the first member refuses them until the second has lost its disk too.
func TestALogOutlivesTwoDisksInTurnWhileTheClocksAreHoursBehindItAndNoCoordinatorRuns(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-sealed-far-ahead")
	simulateAll(*firstSeed, seeds(60, 60), func(c *cluster) { // about one seed in eight shows it
		c.settle()
		members := c.firstMembers()
		c.Run(2 * s)
		c.setAllClocks(-5 * time.Hour)
		c.emptyDisks(members[0])
		c.Run(2 * s)
		heal := c.powerOff(c.all(view.Coordinator)...)
		c.Run(15 * s)
		c.emptyDisks(members[1])
		c.setAllClocks(0)
		heal()
		c.Run(30 * s)
		c.demandLogOnAllMembers(t, members)
	}, func(uint64, *cluster) bool { return true })
}

// Here the clocks are right again, and only one member is left to report the seals, which is too few for a record.
func TestALogOutlivesTwoDisksInTurnAfterSealsHoursAheadThatNoCoordinatorRecorded(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-sealed-far-ahead")
	eachSeed(func(c *cluster) {
		c.settle()
		members := c.firstMembers()
		c.setAllClocks(5 * time.Hour)
		c.Run(4 * s)
		heal := c.powerOff(c.all(view.Coordinator)...)
		c.setAllClocks(0)
		c.emptyDisks(members[0])
		c.Run(15 * s)
		c.emptyDisks(members[1])
		heal()
		c.Run(30 * s)
		c.demandLogOnAllMembers(t, members)
	})
}

// Half of the clocks are a day ahead, but only the leader's in this group. This is why a member refuses no readings by its clock.
func TestALogGoesOnAfterItsLeaderHasTakenAReadingThatIsFarAhead(t *testing.T) {
	t.Parallel()
	simulateAll(*firstSeed, seeds(21, 40), func(c *cluster) {
		if len(c.city.Stations) != 4 {
			return
		}
		c.settle()
		leader := c.stealFirstLeader(func(string, *wire.RaftMessage) {})
		followers := c.firstMembersBut(leader)
		for _, m := range c.all(view.Station) {
			if !slices.Contains(followers, m) {
				m.Skew = 24 * time.Hour
			}
		}
		c.Run(5 * s)
		leader.Do(func(now node.Now) {
			leader.station.Offer(now, []reading.Reading{{Time: now.Wall, Position: c.pointIn(0)}}, func([]reading.Status) {})
		})
		c.Run(5 * s)
		c.demandSaving(t, followers[0])
	}, func(uint64, *cluster) bool { return true })
}

// The thief also says that the log has stopped, so that the next begins at once.
func TestAStolenMemberCannotPutOffItsGroupsNextLogForGood(t *testing.T) {
	t.Parallel()
	eachSeed(func(c *cluster) {
		c.settle()
		thief := c.firstMembers()[0]
		c.reportFalsely(thief, func(load *wire.GroupLoad) { load.Stopped, load.Newest = true, c.Second()+aYear })
		c.demandSaving(t, c.firstMembersBut(thief)[0])
	})
}

// The leading coordinator goes by a member's last report for as long as it leads.
func TestAGroupRecoversFromAReportThatIsFarAheadOnceTheThiefIsGone(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-sealed-far-ahead")
	eachSeed(func(c *cluster) {
		c.settle()
		thief := c.firstMembers()[0]
		c.forgeReports(thief, func(load *wire.GroupLoad) { load.Stopped, load.Newest = true, c.Second()+aYear })
		c.Run(15 * s)
		c.powerOff(thief)
		c.Run(40 * s)
		c.demandSaving(t, c.firstMembersBut(thief)[0])
	})
}

// The thief stops each new log too, and says that it has used almost an hour from its first second.
func TestAStolenMemberCannotPutOffItsGroupsLogsByOneHourAfterAnother(t *testing.T) {
	t.Parallel()
	eachSeed(func(c *cluster) {
		c.settle()
		c.forgeReports(c.firstMembers()[0], func(load *wire.GroupLoad) {
			if g := c.firstRow(); load.Epoch == g.Epoch {
				load.Stopped, load.Newest = true, max(g.First, c.Second())+limits.MaxLogLead-100
			}
		})
		c.Run(15 * s)
		if ahead := c.firstRow().First - c.Second(); ahead > limits.MaxLogLead {
			t.Errorf("seed %d: the log begins in %d s", c.seed, ahead)
		}
	})
}

// Members take any seal that is on record, so a thief could otherwise raise the record and their seals in turn.
func TestAStolenLeaderCannotHaveASealRecordedThatIsFarAhead(t *testing.T) {
	t.Parallel()
	eachSeed(func(c *cluster) {
		c.settle()
		sealed := c.Second() + limits.MaxLogLead - 10
		thief := c.stealFirstLeader(func(_ string, m *wire.RaftMessage) { m.Entries[0].Data = ledger.SealEntry(sealed) })
		c.forgeReports(thief, func(load *wire.GroupLoad) { load.Sealed, load.Committed = sealed+250, load.Committed+100 })
		c.Run(15 * s)
		if ahead := c.firstRow().Sealed - c.Second(); ahead > limits.MaxLogLead {
			t.Errorf("seed %d: the recorded seal is %d s ahead", c.seed, ahead)
		}
	})
}

// The others truly report the readings, and the thief says that the log has stopped.
func TestAGroupRecoversFromAStolenLeaderThatSendsReadingsFarAhead(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-sealed-far-ahead")
	eachSeed(func(c *cluster) {
		c.settle()
		thief := c.stealFirstLeader(func(_ string, m *wire.RaftMessage) { m.Entries[0].Data = c.entryOf(c.Second() + aYear) })
		c.reportFalsely(thief, func(load *wire.GroupLoad) { load.Stopped = true })
		c.demandSaving(t, c.firstMembersBut(thief)[0])
	})
}

// One follower gets other batches than the other, and so cannot take that one's later entries when it leads.
func TestAGroupRecoversFromAStolenLeaderThatSendsTwoVersionsOfAnEntry(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-malformed-entry-stops-a-station")
	eachSeed(func(c *cluster) {
		c.settle()
		c.Every(100*ms, func() {
			m := c.firstMembers()[1]
			m.Do(func(now node.Now) {
				m.station.Offer(now, []reading.Reading{{Time: c.Millis(), Position: c.pointIn(0)}}, func([]reading.Status) {})
			})
		})
		victim, forged := "", c.entryOf(c.Second())
		thief := c.stealFirstLeader(func(to string, m *wire.RaftMessage) {
			if last := &m.Entries[len(m.Entries)-1]; victim == "" && len(last.Data) > 0 && last.Data[0] == forged[0] {
				victim, last.Data = to, forged
			}
		})
		c.powerOff(thief)
		c.Run(30 * s)
		c.demandSaving(t, c.machine(victim))
	})
}
