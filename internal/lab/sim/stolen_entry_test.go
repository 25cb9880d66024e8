package sim_test

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// The thief has the leader of a group, and sends its followers an entry of no known kind.
func TestAStolenMemberCannotStopAStationWithAMalformedEntry(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, 2, func(c *cluster) {
		c.settle()
		c.Run(60 * s)
		thief := ""
		c.Tap = func(from, _ string, m wire.Message) {
			sent, ok := m.(*wire.Raft)
			if !ok {
				return
			}
			for i, message := range sent.Messages {
				if j := slices.IndexFunc(message.Entries, func(e wire.Entry) bool { return !e.Change }); j >= 0 && (thief == "" || thief == from) {
					thief = from
					sent.Messages[i].Entries = slices.Clone(message.Entries)
					sent.Messages[i].Entries[j].Data = []byte{250, 1}
				}
			}
		}
		c.Run(5 * s)
		if c.violated != "" {
			t.Errorf("seed %d, with %s stolen: %s", c.seed, thief, c.violated)
		}
	})
}

// No follower acknowledges what it cannot apply, so the readings in its place are not saved, and the others elect a leader once the thief is gone.
func TestAGroupRecoversFromAStolenLeaderWhoseEntriesCannotBeApplied(t *testing.T) {
	t.Parallel()
	entry := func(data ...byte) func(*wire.RaftMessage) {
		return func(m *wire.RaftMessage) { m.Entries = []wire.Entry{{Term: m.Term, Data: data}} }
	}
	for name, forge := range map[string]func(*wire.RaftMessage){
		"an entry of a newer version":      entry(250, 1),
		"a seal without a second":          entry(ledger.SealEntry(0)[:5]...),
		"batches of some other dictionary": entry(1, 0xff, 0x7f, 0),
		"a snapshot of a newer version": func(m *wire.RaftMessage) {
			m.Type, m.Entries = int32(raftpb.MsgSnap), nil
			m.Snapshot = &wire.Snapshot{At: wire.Position{Term: m.Term, Index: m.Index + 1}, State: []byte{250}}
			m.Snapshot.Membership.Voters = []city.StationID{m.Group}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
				c.settle()
				thief := c.someMembers()[0]
				c.Tap = func(from, to string, m wire.Message) {
					if sent, ok := m.(*wire.Raft); ok && from == thief.Name {
						for i := range sent.Messages {
							if len(sent.Messages[i].Entries) > 0 {
								forge(&sent.Messages[i])
							}
						}
					}
					c.observe(from, to, m)
				}
				c.Run(5 * s)
				robbed := c.Second()
				c.powerOff(thief)
				c.Run(10 * s)
				c.demandCount(t, robbed)
				c.powerOff(slices.DeleteFunc(c.all(view.Station), func(m *machine) bool { return m == thief })...)()
				if c.Run(5 * s); c.violated != "" {
					t.Errorf("seed %d: %s", c.seed, c.violated)
				}
			})
		})
	}
}

// The thief changes its messages at random, while the others restart. Then it is gone, and they lead, and restart again.
// It may falsify its own groups, so answers are not checked.
func TestNoStationStopsWhateverAStolenMemberSendsInItsLogs(t *testing.T) {
	t.Parallel()
	simulateAll(*firstSeed, seeds(2, 16), func(c *cluster) {
		defer func() {
			if cause := recover(); cause != nil {
				t.Errorf("seed %d: panic: %v\n%s", c.seed, cause, debug.Stack())
			}
		}()
		for _, m := range c.machines {
			m.Failed = func(err error) { t.Errorf("seed %d: %s stops: %v", c.seed, m.Name, err) }
		}
		c.settle()
		thief := c.someMembers()[0]
		f, share := forger{Rand: rand.New(rand.NewPCG(c.seed, 0)), cluster: c}, pick(c, 0.02, 0.1, 0.5)
		c.Tap = func(from, to string, m wire.Message) {
			if _, isView := m.(*wire.ViewUpdate); isView {
				c.observe(from, to, m)
			}
			for sent, ok := m.(*wire.Raft); ok && from == thief.Name && len(sent.Messages) > 0 && f.Float64() < share; {
				f.forge(sent)
			}
		}
		for range 3 {
			c.Run(4 * s)
			c.powerOff(pick(c, c.all(view.Station)...))()
		}
		c.Run(3 * s)
		c.powerOff(c.all(view.Station)...)()
		c.Run(5 * s)
		c.powerOff(thief)
		c.Run(8 * s)
	}, func(uint64, *cluster) bool { return true })
}
