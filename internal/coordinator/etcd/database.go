package etcd

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// This file checks and edits etcd's bbolt database directly, while etcd is not running on it. A member starts only on a database
// that has passed these checks and has been rebuilt.

// checkDatabase detects corruption that etcd would miss or crash on, because its database has no checksums.
func checkDatabase(path string, log *raftLog, peers map[string]string) error {
	applied, err := appliedIndex(path)
	if err != nil {
		return err
	}
	if first, last := log.snapshot.GetIndex(), log.last().Index; applied < first || max(applied, log.state.GetCommit()) > last {
		return fmt.Errorf("database: it is at entry %d, and the log holds %d to %d", applied, first, last)
	}
	return readDatabase(path, func(tx *bbolt.Tx) error {
		if err := checkTree(tx); err != nil || applied == 0 {
			return err
		}
		_, err := readMembership(tx, applied, peers)
		return errors.Join(err, checkSettings(tx), checkRows(tx))
	})
}

// checkTree checks that every key is in order and can be found.
func checkTree(tx *bbolt.Tx) error {
	return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		if bucket == nil || !slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), name) }) {
			return errors.New("it has a bucket that etcd does not")
		}
		var last []byte
		return bucket.ForEach(func(key, _ []byte) error {
			if found, _ := bucket.Cursor().Seek(key); bytes.Compare(last, key) >= 0 || !bytes.Equal(found, key) {
				return fmt.Errorf("the keys of bucket %q are out of order", name)
			}
			last = key
			return nil
		})
	})
}

// rebuildDatabase copies keys and values into a new file, and so leaves behind any damage to the pages around them.
func rebuildDatabase(from, to string) error {
	rebuilt, err := bbolt.Open(to, 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true, NoFreelistSync: true})
	if err != nil {
		return err
	}
	err = readDatabase(from, func(tx *bbolt.Tx) error { return bbolt.Compact(rebuilt, tx.DB(), 16<<20) })
	if err != nil {
		go rebuilt.Close() // A panic may have left it in a transaction, and Close would then block.
		return err
	}
	return errors.Join(rebuilt.Sync(), rebuilt.Close())
}

// checkSettings checks the few values that etcd keeps about itself, and crashes on if they are unreadable.
func checkSettings(tx *bbolt.Tx) error {
	meta := tx.Bucket(schema.Meta.Name())
	for _, text := range [][]byte{meta.Get(schema.MetaStorageVersionName), tx.Bucket(schema.Cluster.Name()).Get(schema.ClusterClusterVersionKeyName)} {
		if text != nil && !knownVersion.Match(text) {
			return fmt.Errorf("it is of etcd version %q", text)
		}
	}
	if text := meta.Get(schema.MetaConfStateName); text != nil && json.Unmarshal(text, &raftpb.ConfState{}) != nil {
		return errors.New("its list of voters is unreadable")
	}
	if len(meta.Get(schema.MetaTermKeyName)) != 8 {
		return errors.New("its term is missing")
	}
	return nil
}

// knownVersion matches the versions of etcd that Gridline has embedded, and the one that a new cluster starts with.
var knownVersion = regexp.MustCompile(`^3\.[07]\.0$`)

// appliedIndex is the last entry of the log whose effect is in the database.
func appliedIndex(path string) (applied uint64, err error) {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return 0, err
	}
	err = readDatabase(path, func(tx *bbolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
			if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
				applied = binary.BigEndian.Uint64(index)
			}
		}
		return nil
	})
	return applied, err
}

// appliedState returns what appliedIndex does, and Raft's voters as of that entry. Both are zero for a database that cannot be
// read.
func appliedState(path string) (applied uint64, voters *raftpb.ConfState) {
	voters = new(raftpb.ConfState)
	if readDatabase(path, func(tx *bbolt.Tx) error {
		return json.Unmarshal(tx.Bucket(schema.Meta.Name()).Get(schema.MetaConfStateName), voters)
	}) == nil {
		applied, _ = appliedIndex(path)
	}
	return applied, voters
}

// readDatabase runs a read-only transaction on a file that may be damaged. It checks the pages first, and turns a panic or a
// memory fault into an error.
func readDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer recoverAsError(&err)
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err == nil {
		defer db.Close()
		err = db.View(func(tx *bbolt.Tx) error {
			if err := checkPages(tx); err != nil {
				return err
			}
			return read(tx)
		})
	}
	if err != nil {
		return fmt.Errorf("database: %w", err)
	}
	return nil
}

func checkPages(tx *bbolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	size := int64(tx.DB().Info().PageSize)
	p := pages{file, uint64(size), make([]bool, tx.Size()/size)}
	return p.check(uint64(tx.Cursor().Bucket().Root()), 0)
}

// recoverAsError turns a panic into an error. etcd's readers panic on damaged files.
func recoverAsError(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("unreadable: %v", p)
	}
}

// checkRows replays the revisions that the database holds, and compares the rows with their digest.
func checkRows(tx *bbolt.Tx) error {
	hashes := map[string]uint64{}
	written := encodeDigest(0)
	err := tx.Bucket(schema.Key.Name()).ForEach(func(revision, text []byte) error {
		var kv mvccpb.KeyValue
		if err := proto.Unmarshal(text, &kv); err != nil {
			return err
		}
		main := mvcc.BytesToRev(revision).Main
		deleted := mvcc.IsTombstone(revision)
		key, isRow := strings.CutPrefix(string(kv.Key), Prefix+rowsKey)
		switch {
		case deleted:
			delete(hashes, key)
		case kv.ModRevision != main:
			return ErrDamaged
		case isRow:
			hashes[key] = Row{key, kv.Value}.hash()
		case key == Prefix+digestKey:
			written = string(kv.Value)
		}
		return nil
	})
	var digest uint64
	for _, h := range hashes {
		digest += h
	}
	if err == nil && written != encodeDigest(digest) {
		return ErrDamaged
	}
	return err
}

// readdress gives the members in a database their present URLs, and returns the id of this one. etcd derives an id from the URL
// that a member first had, so a member that has moved keeps its id.
func readdress(path string, c *Config) (id types.ID, _ error) {
	stored, err := membershipOf(path, c.Peers)
	if err != nil {
		return 0, err
	}
	places := stored.PlacesWith(c.flags())
	urls, _ := types.NewURLsMapFromStringMap(c.Peers, ",")
	founders, err := membership.NewClusterFromURLsMap(zap.NewNop(), token, urls)
	if err != nil {
		return 0, err
	}
	// This id holds unless the database lists the member: it may be too new, or the member may have no vote.
	id = founders.MemberByName(c.Name).ID
	err = updateDatabase(path, func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(schema.Members.Name())
		if bucket == nil {
			return nil
		}
		members, err := readMembers(bucket)
		for _, m := range members {
			if m.Name == c.Name {
				id = m.ID
			}
			m.PeerURLs = []string{places[m.Name].URL}
			err = errors.Join(err, putMember(bucket, m))
		}
		return err
	})
	return id, err
}

func updateDatabase(path string, update func(*bbolt.Tx) error) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	return errors.Join(db.Update(update), db.Close())
}

func readMembers(bucket *bbolt.Bucket) (members []membership.Member, err error) {
	err = bucket.ForEach(func(id, text []byte) error {
		var m membership.Member
		if json.Unmarshal(text, &m) != nil || m.ID.String() != string(id) || m.IsLearner {
			return fmt.Errorf("member %q is unreadable", id)
		}
		members = append(members, m)
		return nil
	})
	return members, err
}

func putMember(bucket *bbolt.Bucket, m membership.Member) error {
	text, _ := json.Marshal(m)
	return bucket.Put([]byte(m.ID.String()), text)
}

// eachWrite calls f with every row that a log's entries or its database have written, and says whether that write is known to be
// committed.
func eachWrite(path string, log *raftLog, f func(row Row, committed bool)) error {
	note := func(key, value []byte, committed bool) {
		if name, isRow := strings.CutPrefix(string(key), Prefix+rowsKey); isRow {
			f(Row{name, value}, committed)
		}
	}
	for _, entry := range log.entries {
		var request etcdserverpb.InternalRaftRequest
		if entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.GetData(), &request) == nil {
			for _, op := range request.GetTxn().GetSuccess() {
				note(op.GetRequestPut().GetKey(), op.GetRequestPut().GetValue(), entry.GetIndex() <= log.state.GetCommit())
			}
		}
	}
	if applied, err := appliedIndex(path); applied == 0 {
		return err
	}
	return readDatabase(path, func(tx *bbolt.Tx) error {
		return tx.Bucket(schema.Key.Name()).ForEach(func(_, text []byte) error {
			var kv mvccpb.KeyValue
			err := proto.Unmarshal(text, &kv)
			note(kv.Key, kv.Value, true)
			return err
		})
	})
}
