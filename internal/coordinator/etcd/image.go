package etcd

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/platform/disk"
)

// An image is a copy of a member's state from which another member can start. It holds, in order: the number of entries, the
// size of the database, the parts of a raftLog, and the database.

// A raftLog is a member's write-ahead log from its newest snapshot on.
type raftLog struct {
	owner    *etcdserverpb.Metadata
	snapshot *walpb.Snapshot
	state    *raftpb.HardState
	entries  []*raftpb.Entry
}

func (l *raftLog) last() quorum.Position {
	if n := len(l.entries); n > 0 {
		return quorum.Position{Term: l.entries[n-1].GetTerm(), Index: l.entries[n-1].GetIndex()}
	}
	return quorum.Position{Term: l.snapshot.GetTerm(), Index: l.snapshot.GetIndex()}
}

func writeImage(w io.Writer, log *raftLog, size int64, database io.WriterTo) error {
	out := bufio.NewWriter(w)
	binary.Write(out, binary.BigEndian, [2]int64{int64(len(log.entries)), size})
	parts := []proto.Message{log.owner, log.snapshot, log.state}
	for _, entry := range log.entries {
		parts = append(parts, entry)
	}
	for _, part := range parts {
		if _, err := protodelim.MarshalTo(out, part); err != nil {
			return err
		}
	}
	if _, err := database.WriteTo(out); err != nil {
		return err
	}
	return out.Flush()
}

func readImage(r io.Reader, database io.Writer) (*raftLog, error) {
	in := bufio.NewReader(r)
	var sizes [2]int64
	err := binary.Read(in, binary.BigEndian, &sizes)
	read := func(part proto.Message) {
		if err == nil {
			err = protodelim.UnmarshalOptions{MaxSize: int64(4 * embeddedLimits.bytes)}.UnmarshalFrom(in, part)
		}
	}
	log := &raftLog{owner: &etcdserverpb.Metadata{}, snapshot: &walpb.Snapshot{}, state: &raftpb.HardState{}}
	read(log.owner)
	read(log.snapshot)
	read(log.state)
	for i := int64(0); i < sizes[0] && err == nil; i++ {
		log.entries = append(log.entries, &raftpb.Entry{})
		read(log.entries[i])
	}
	if err == nil {
		_, err = io.CopyN(database, in, sizes[1])
	}
	return log, err
}

// stage checks an image, and writes it to a temporary folder, which finishInstall then puts in place. For a step that begins a
// generation, it also writes the new voters and the generation's first entry. The member is given a vote for itself in the log's
// term, since it may have voted in that term before and must not vote twice.
func (e *Embedded) stage(image io.Reader, step quorum.Step) error {
	staged := folder(filepath.Join(e.config.Dir, "staged"))
	defer os.RemoveAll(string(staged)) // A failed copy may have filled the disk, and must not leave it without room for a vote.
	if err := errors.Join(os.RemoveAll(string(staged)), os.MkdirAll(staged.path("snap"), 0o700)); err != nil {
		return err
	}
	database, err := os.Create(staged.path("received"))
	if err != nil {
		return err
	}
	log, err := readImage(image, database)
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	if len(e.config.Peers) > 1 && !step.Accepts(log.last(), log.state.GetTerm()) {
		return errors.New("the log is no longer the one that its member described")
	}
	if err := checkDatabase(database.Name(), log, e.config.Peers); err != nil {
		return err
	}
	if err := errors.Join(rebuildDatabase(database.Name(), staged.path("snap", "db")), os.Remove(database.Name())); err != nil {
		return err
	}
	if step.Action == quorum.Begin {
		if err := writeMembership(staged.path("snap", "db"), log, step.Membership); err != nil {
			return err
		}
	}
	id, err := readdress(staged.path("snap", "db"), &e.config)
	if err != nil {
		return err
	}
	if step.Action == quorum.Begin {
		log.entries = append(log.entries, &raftpb.Entry{Term: new(quorum.FirstTerm(step.Generation)), Index: new(log.last().Index + 1)})
	}
	log.owner.NodeID = new(uint64(id))
	log.state.Term = new(max(log.state.GetTerm(), log.last().Term))
	log.state.Vote = new(uint64(id))
	if err := errors.Join(staged.writeLog(log), staged.sync()); err != nil {
		return err
	}
	return rename(string(staged), filepath.Join(e.config.Dir, "ready"))
}

// finishInstall puts a staged folder, if there is one, in the member's place. It is safe to repeat after a crash.
func finishInstall(dir string) error {
	if _, err := disk.OS(dir); err != nil {
		return err
	}
	ready := filepath.Join(dir, "ready")
	if _, err := os.Stat(ready); err != nil {
		return nil
	}
	if err := os.RemoveAll(string(memberFolder(dir))); err != nil {
		return err
	}
	return rename(ready, string(memberFolder(dir)))
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return disk.SyncFolder(filepath.Dir(to))
}

// A folder holds one member's files, as etcd lays them out.
type folder string

func memberFolder(dir string) folder { return folder(filepath.Join(dir, "member")) }

func (f folder) path(names ...string) string {
	return filepath.Join(string(f), filepath.Join(names...))
}

// sync makes the directory entries of the member's files durable. etcd syncs only their contents.
func (f folder) sync() error {
	return errors.Join(disk.SyncFolder(f.path("snap")), disk.SyncFolder(f.path("wal")), disk.SyncFolder(string(f)))
}

// empty reports whether the member has never saved anything. Its files may exist all the same, since etcd makes them before it
// has anything to put in them.
func (f folder) empty() bool {
	if wal.Exist(f.path("wal")) {
		return false
	}
	applied, err := appliedIndex(f.path("snap", "db"))
	return errors.Is(err, os.ErrNotExist) || err == nil && applied == 0
}

// database returns the path of the database that goes with a log. That is a snapshot from the leader, if one was saved but not
// yet put in place.
func (f folder) database(log *raftLog) string {
	received := f.path("snap", fmt.Sprintf("%016x.snap.db", log.snapshot.GetIndex()))
	if _, err := os.Stat(received); err == nil {
		return received
	}
	return f.path("snap", "db")
}

// readLog reads the write-ahead log up to a torn tail, and fails on any other damage. Unless the member is running, a log that
// might not fit in memory is read only from the last entry that the database has applied.
func (f folder) readLog(running bool) (log *raftLog, err error) {
	defer recoverAsError(&err)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), f.path("wal"))
	if err != nil {
		return nil, fmt.Errorf("write-ahead log: %w", err)
	}
	if len(snapshots) == 0 {
		return nil, errors.New("write-ahead log: its start is missing")
	}
	log = &raftLog{owner: &etcdserverpb.Metadata{}, snapshot: snapshots[len(snapshots)-1]}
	if !running && f.logBytes() > maxLogBytes && f.database(log) == f.path("snap", "db") {
		if applied, voters := appliedState(f.database(log)); applied > log.snapshot.GetIndex()+1 {
			return log, f.readAfterApplied(log, applied, voters)
		}
	}
	return log, f.readAfter(log, log.snapshot)
}

// copyBytes is the room that staging an image of these files takes: the database as received and as rebuilt, and a new log.
func (f folder) copyBytes() int64 {
	bytes := f.logBytes() + 2*wal.SegmentSizeBytes
	if info, err := os.Stat(f.path("snap", "db")); err == nil {
		bytes += 2 * info.Size()
	}
	return bytes
}

// maxLogBytes is more than the files of a log take when its transactions have been padded.
const maxLogBytes = 96 << 20

func (f folder) logBytes() (bytes int64) {
	files, _ := os.ReadDir(f.path("wal"))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (f folder) readAfter(log *raftLog, start *walpb.Snapshot) error {
	w, err := wal.OpenForRead(zap.NewNop(), f.path("wal"), start)
	if err != nil {
		return fmt.Errorf("write-ahead log: %w", err)
	}
	defer w.Close()
	var owner []byte
	owner, log.state, log.entries, err = w.ReadAll()
	if err != nil && (start == log.snapshot || !errors.Is(err, wal.ErrSnapshotNotFound)) {
		return fmt.Errorf("write-ahead log: %w", err)
	}
	return proto.Unmarshal(owner, log.owner)
}

// readAfterApplied reads the log as if etcd had taken a snapshot at the last entry that it applied.
func (f folder) readAfterApplied(log *raftLog, applied uint64, voters *raftpb.ConfState) error {
	if err := f.readAfter(log, &walpb.Snapshot{Index: new(applied - 1)}); err != nil {
		return err
	}
	if len(log.entries) == 0 {
		return fmt.Errorf("write-ahead log: it ends before entry %d, which the database has applied", applied)
	}
	log.snapshot = &walpb.Snapshot{Index: new(applied), Term: new(log.entries[0].GetTerm()), ConfState: voters}
	log.entries = log.entries[1:]
	log.state.Commit = new(max(log.state.GetCommit(), applied))
	return nil
}

func (f folder) writeLog(log *raftLog) error {
	owner, err := proto.Marshal(log.owner)
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), f.path("wal"), owner)
	if err != nil {
		return err
	}
	if log.snapshot.GetIndex() > 0 {
		err = w.SaveSnapshot(log.snapshot)
	}
	return errors.Join(err, w.Save(log.state, log.entries), w.Close())
}
