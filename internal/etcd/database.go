package etcd

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// checkDatabase finds the damage that etcd would miss or die of, for its database has no checksums.
func checkDatabase(path string, log *raftLog, members int) error {
	applied, err := appliedIndex(path)
	if err != nil {
		return err
	}
	if first, last := log.snapshot.GetIndex(), log.last().Index; applied < first || max(applied, log.state.GetCommit()) > last {
		return fmt.Errorf("database: it is at entry %d, and the log holds %d to %d", applied, first, last)
	}
	return readDatabase(path, func(tx *bbolt.Tx) error {
		if applied == 0 {
			return nil
		}
		return errors.Join(checkMembers(tx, applied, members), checkRows(tx))
	})
}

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

func readDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer survive(&err)
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err == nil {
		defer db.Close()
		err = db.View(read)
	}
	if err != nil {
		return fmt.Errorf("database: %w", err)
	}
	return nil
}

// survive turns the panics with which etcd's readers meet a damaged file into an error.
func survive(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("unreadable: %v", p)
	}
}

// checkMembers checks the list of members, which the log's first entries make.
func checkMembers(tx *bbolt.Tx, applied uint64, want int) error {
	found := 0
	err := tx.Bucket(schema.Members.Name()).ForEach(func(id, text []byte) error {
		var m membership.Member
		if json.Unmarshal(text, &m) != nil || m.ID.String() != string(id) || len(m.PeerURLs) == 0 {
			return fmt.Errorf("member %q is unreadable", id)
		}
		found++
		return nil
	})
	if err == nil && found != want && applied >= uint64(want) {
		return fmt.Errorf("it has %d members, and --etcd-peers names %d", found, want)
	}
	return err
}

// checkRows replays the revisions that the database holds, and compares the rows with their digest.
func checkRows(tx *bbolt.Tx) error {
	hashes, written := map[string]uint64{}, encodeDigest(0)
	err := tx.Bucket(schema.Key.Name()).ForEach(func(revision, text []byte) error {
		var kv mvccpb.KeyValue
		if err := proto.Unmarshal(text, &kv); err != nil {
			return err
		}
		main, deleted := mvcc.BytesToRev(revision).Main, mvcc.IsTombstone(revision)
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
