package etcd

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

// etcd's own changes of membership are not used. The candidate that begins a generation writes its voters into the staged database, and the rest copy that.

// membershipKey is among etcd's settings, so that it goes with every copy of the database. Its value is a hash and JSON.
var membershipKey = []byte("gridline-membership")

var errTooFewPeers = errors.New("--etcd-peers: this folder is of more coordinators than that names: start it with all of them")

// membershipOf returns the membership of a database that has been checked.
func membershipOf(path string, peers map[string]string) (found quorum.Membership, err error) {
	applied, err := appliedIndex(path)
	if applied == 0 {
		return quorum.Membership{Voters: slices.Sorted(maps.Keys(peers))}, err
	}
	err = readDatabase(path, func(tx *bbolt.Tx) (err error) {
		found, err = readMembership(tx, applied, peers)
		return err
	})
	return found, err
}

// readMembership returns who votes, according to a database. Until a generation has begun, etcd's own list of members, which the
// log's first entries make, is all there is. Afterwards that list must agree with the stored membership.
func readMembership(tx *bbolt.Tx, applied uint64, peers map[string]string) (found quorum.Membership, _ error) {
	members, err := readMembers(tx.Bucket(schema.Members.Name()))
	if err != nil {
		return found, err
	}
	var names []string
	for _, m := range members {
		names = append(names, m.Name)
	}
	slices.Sort(names)
	var state raftpb.ConfState
	meta := tx.Bucket(schema.Meta.Name())
	json.Unmarshal(meta.Get(schema.MetaConfStateName), &state)

	switch stored := meta.Get(membershipKey); {
	case stored != nil:
		if len(stored) < 8 || binary.BigEndian.Uint64(stored) != xxhash.Sum64(stored[8:]) || json.Unmarshal(stored[8:], &found) != nil {
			return found, errors.New("its list of coordinators is unreadable")
		}
	case len(peers) > 1 && len(names) > len(peers) && len(names) == len(state.Voters):
		return found, errTooFewPeers
	case slices.ContainsFunc(names, func(name string) bool { return peers[name] == "" }):
		return found, fmt.Errorf("its members %q are not all among --etcd-peers, whose names cannot be changed", names)
	case applied < uint64(len(peers)) || len(names) != len(state.Voters):
		found.Voters = slices.Sorted(maps.Keys(peers))
	default:
		found.Voters = names
	}
	if (len(found.Voters) == 1) != (len(peers) == 1) || applied >= uint64(len(found.Voters)) && !slices.Equal(names, found.Voters) {
		return found, fmt.Errorf("it has %d members, and --etcd-peers names %d", len(names), len(peers))
	}
	return found, nil
}

// writeMembership gives a staged database a new generation's membership. If the voters change, the log is cut to start after the
// last entry that the database has applied, since Raft would otherwise take the old voters from its earlier start.
func writeMembership(path string, log *raftLog, next quorum.Membership) error {
	applied, state := appliedState(path)
	done := int(applied - log.snapshot.GetIndex())
	pending := 0
	for _, entry := range log.entries[done:] {
		if entry.GetType() != raftpb.EntryNormal {
			pending++
		}
	}
	if pending > 0 && len(state.Voters)+pending != len(next.Voters) {
		return errors.New("its members have never run, so they cannot be changed: start them as before, or on other folders, and keep these")
	}
	changed := false
	err := updateDatabase(path, func(tx *bbolt.Tx) error {
		meta, err := tx.CreateBucketIfNotExists(schema.Meta.Name())
		if err == nil && pending == 0 {
			changed, err = replaceVoters(tx, state, next.Voters)
		}
		if err != nil {
			return err
		}
		text, _ := json.Marshal(next)
		return meta.Put(membershipKey, append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(text)), text...))
	})
	if err != nil || !changed {
		return err
	}
	term := log.snapshot.GetTerm()
	if done > 0 {
		term = log.entries[done-1].GetTerm()
	}
	log.snapshot, log.entries = &walpb.Snapshot{Index: &applied, Term: &term, ConfState: state}, log.entries[done:]
	log.state.Commit = new(max(log.state.GetCommit(), applied))
	return nil
}

// replaceVoters changes the members in an etcd database, and updates state to match. readdress then gives the members their URLs. Members
// that go are listed as removed, and their ids are not used again, since entries that are yet to be applied may name them.
func replaceVoters(tx *bbolt.Tx, state *raftpb.ConfState, voters []string) (changed bool, _ error) {
	bucket, removed := tx.Bucket(schema.Members.Name()), tx.Bucket(schema.MembersRemoved.Name())
	members, err := readMembers(bucket)
	added := slices.Clone(voters)
	state.Voters = nil
	for _, m := range members {
		if i := slices.Index(added, m.Name); i >= 0 {
			added, state.Voters = slices.Delete(added, i, i+1), append(state.Voters, uint64(m.ID))
		} else {
			key := schema.BackendMemberKey(m.ID)
			changed, err = true, errors.Join(err, bucket.Delete(key), removed.Put(key, []byte("removed")))
		}
	}
	id := types.ID(1)
	for _, name := range added {
		for bucket.Get(schema.BackendMemberKey(id)) != nil || removed.Get(schema.BackendMemberKey(id)) != nil {
			id++
		}
		state.Voters = append(state.Voters, uint64(id))
		changed, err = true, errors.Join(err, putMember(bucket, membership.Member{ID: id, Attributes: membership.Attributes{Name: name}}))
	}
	slices.Sort(state.Voters)
	text, _ := json.Marshal(state)
	return changed, errors.Join(err, tx.Bucket(schema.Meta.Name()).Put(schema.MetaConfStateName, text))
}
