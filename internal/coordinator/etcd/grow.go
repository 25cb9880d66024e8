package etcd

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

// Three members grow to five when all three are started with five peers. The new two have no log, so a generation
// can begin only with all the old three, and its log has every write. The candidate adds the two to that log, and the rest copy it.

var errShrinking = errors.New("--etcd-peers: this folder is of five coordinators, and they cannot become three")

// voterCount is how many members a database has, or 0 if that cannot be read.
func voterCount(path string) int {
	_, voters := appliedState(path)
	return len(voters.GetVoters())
}

// grow adds the peers that a staged database lacks. Its log then starts after the last entry that it has applied,
// since Raft would take the voters from an earlier start.
func grow(path string, log *raftLog, peers map[string]string) error {
	applied, voters := appliedState(path)
	if len(voters.Voters) >= len(peers) || applied < log.snapshot.GetIndex() {
		return nil
	}
	done := int(applied - log.snapshot.GetIndex())
	pending := 0
	for _, entry := range log.entries[done:] {
		if entry.GetType() != raftpb.EntryNormal {
			pending++
		}
	}
	if len(voters.Voters)+pending >= len(peers) {
		return nil
	}
	if pending > 0 {
		return errors.New("its members have never run, so they cannot grow: start them as before, or empty their folders")
	}
	if err := addMembers(path, voters, peers); err != nil {
		return err
	}
	term := log.snapshot.GetTerm()
	if done > 0 {
		term = log.entries[done-1].GetTerm()
	}
	log.snapshot, log.entries = &walpb.Snapshot{Index: &applied, Term: &term, ConfState: voters}, log.entries[done:]
	log.state.Commit = new(max(log.state.GetCommit(), applied))
	return nil
}

// addMembers adds each peer that a database does not name, to it and to voters. readdress then gives them their URLs.
func addMembers(path string, voters *raftpb.ConfState, peers map[string]string) error {
	return updateDatabase(path, func(tx *bbolt.Tx) error {
		bucket, added := tx.Bucket(schema.Members.Name()), maps.Clone(peers)
		members, err := readMembers(bucket)
		for _, m := range members {
			delete(added, m.Name)
		}
		id := types.ID(0)
		for _, name := range slices.Sorted(maps.Keys(added)) {
			for id++; slices.Contains(voters.Voters, uint64(id)); id++ {
			}
			voters.Voters = append(voters.Voters, uint64(id))
			err = errors.Join(err, putMember(bucket, membership.Member{ID: id, Attributes: membership.Attributes{Name: name}}))
		}
		slices.Sort(voters.Voters)
		text, _ := json.Marshal(voters)
		return errors.Join(err, tx.Bucket(schema.Meta.Name()).Put(schema.MetaConfStateName, text))
	})
}
