// Package replica hosts the replicated logs of which one station is a member.
package replica

import (
	"errors"
	"log/slog"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/disk"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/view"
	"github.com/gridline/gridline/internal/wire"
)

// A Machine is what one group's log drives. Its methods are called only from Host.See and
// Host.Advance, and may call any method of a Group.
type Machine interface {
	// Restore replaces the state by a snapshot that some member gave to Compact. The entries after
	// index follow. A machine that is never restored is applied the log from its beginning.
	Restore(now node.Now, index uint64, snapshot []byte)
	// Apply hands over a committed entry, which the machine may keep but never change.
	// Indexes rise, with gaps. After a restart the entries since the snapshot come again.
	Apply(now node.Now, index uint64, data []byte)
	// Lead says that this member now leads, and has applied all that earlier leaders committed; or that
	// it no longer does. In between, what it proposes is applied in order, with no other entries.
	// What is outstanding at the end may or may not be applied later.
	Lead(now node.Now, leading bool)
	// Close says that the station has left the group, or that a new epoch has replaced this one.
	Close(now node.Now)
}

// Config is what a Host needs.
type Config struct {
	Self city.StationID
	Env  node.Env
	Disk disk.Folder // for the host alone
	Run  uint64      // random, and different each time that the station starts
	Log  *slog.Logger

	// Join makes the machine of a group that the station is found to be a member of.
	Join func(now node.Now, g *Group) Machine
}

// A Host is one station's member of each of its groups. It is a node.Logic.
type Host struct{}

// Open reads the disk. Groups are joined from the first See on.
func Open(c Config) (*Host, error) { panic("soon") }

// See follows the view's groups.
func (h *Host) See(now node.Now, v *view.View, u *view.Update) { panic("soon") }

// Receive takes a *wire.Raft, and ignores other messages.
func (h *Host) Receive(now node.Now, from string, m wire.Message) { panic("soon") }

// Lost hastens an election if the peer was a leader.
func (h *Host) Lost(now node.Now, peer string) { panic("soon") }

// Advance applies what is committed, and sends and writes all that was proposed since the
// last call, together. So it is called after the caller's own proposals.
func (h *Host) Advance(now node.Now) time.Duration { panic("soon") }

// Group returns nil unless the station is a member.
func (h *Host) Group(id city.StationID) *Group { panic("soon") }

// Groups returns the station's groups in order of id. The caller must not keep or change the list.
func (h *Host) Groups() []*Group { panic("soon") }

// Clock is the cluster's time in Unix milliseconds: the median of this station's wall
// clock and those of its fellow members. One wrong clock in three does not move it.
func (h *Host) Clock(now node.Now) int64 { panic("soon") }

// Healthy returns nil when the station votes in each of its groups and each has a leader.
func (h *Host) Healthy() error { panic("soon") }

// Close releases the files. No background work may be running.
func (h *Host) Close() error { panic("soon") }

// A Group is this station's member of one epoch of one log.
type Group struct {
	ID    city.StationID
	Epoch uint32
}

// Why a proposal is refused. It is then certainly not in the log.
var (
	ErrNotLeading = errors.New("this station does not lead the group")
	ErrBusy       = errors.New("too much is waiting to be committed")
)

// Propose appends data, which must not be empty, to the log. It does not keep data.
func (g *Group) Propose(data []byte) error { panic("soon") }

// Room is how many more bytes may wait to be committed. Propose takes an entry of any size while it is above 0.
func (g *Group) Room() int { panic("soon") }

// Leading is what Machine.Lead was last told.
func (g *Group) Leading() bool { panic("soon") }

// Leader is the station that is believed to lead.
func (g *Group) Leader() (city.StationID, bool) { panic("soon") }

// Vouched is the latest Unix millisecond that the clocks of a majority of members have reached.
// It is false while too few of them have been heard from.
func (g *Group) Vouched(now node.Now) (int64, bool) { panic("soon") }

// Lull says that now, just after a seal was applied, is a good moment to pass the lead to a
// member that is preferred. Without it the lead is passed a few seconds later.
func (g *Group) Lull() { panic("soon") }

// Compact drops the entries up to index, which has been applied, from memory and soon from the disk.
// Snapshot is the machine's small state as of that index, and is kept. Every member compacts for
// itself, about once a second, and only what it no longer needs in order to restart.
func (g *Group) Compact(index uint64, snapshot []byte) { panic("soon") }

// Load fills in Group, Epoch, Leading, Voting and Members.
func (g *Group) Load() wire.GroupLoad { panic("soon") }
