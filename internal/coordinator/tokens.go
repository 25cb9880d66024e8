package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// followTokens keeps a coordinator's own keyring up to date, and its list of the tokens. Only the leader has a view, so each reads the store.
func followTokens(ctx context.Context, backend etcd.Backend, keyring *access.Keyring, list *tokenList) {
	for !keyring.Disabled() {
		if rows, err := backend.ReadLocal(ctx, state.TokenPrefix); err == nil {
			records, revision := state.TokensIn(rows)
			keyring.ApplyView(records)
			if founding, _ := backend.ReadLocal(ctx, state.ClusterKey); len(founding) > 0 {
				reply := node.ListTokens(revision, records)
				reply.Cluster = state.ClusterOf(founding[0])
				list.set(reply)
			}
		}
		select {
		case <-time.After(limits.TokenRefreshInterval):
		case <-ctx.Done():
			return
		}
	}
}

// A tokenList is a coordinator's reply to nodes that start from their disks. It has a file, since a coordinator that restarts alone does not open its store.
type tokenList struct {
	reply atomic.Pointer[wire.TokensReply]
	path  string
	saved []byte
}

// load reads the file, which counts as none if it is damaged.
func (l *tokenList) load(path string) {
	l.path = path
	l.saved, _ = os.ReadFile(path)
	if len(l.saved) > crc32.Size {
		m, _ := wire.Decode(l.saved[:len(l.saved)-crc32.Size])
		if reply, ok := m.(*wire.TokensReply); ok && bytes.Equal(textOfList(reply), l.saved) {
			l.reply.Store(reply)
		}
	}
}

// set replaces the list. If it cannot be saved, the next call tries again.
func (l *tokenList) set(reply *wire.TokensReply) {
	l.reply.Store(reply)
	if text := textOfList(reply); !bytes.Equal(text, l.saved) && disk.ReplacePrivate(l.path, text) == nil {
		l.saved = text
	}
}

func textOfList(reply *wire.TokensReply) []byte {
	text := wire.EncodeOnce(reply)
	return binary.LittleEndian.AppendUint32(text, crc32.ChecksumIEEE(text))
}

// describeTokens answers a node that starts from its disk. A coordinator that cannot lead may be the only one to know of a revocation.
func (c *Coordinator) describeTokens(to string, request *wire.TokensRequest) {
	if reply := c.tokens.reply.Load(); reply != nil && reply.Revision > request.Revision {
		c.env.Send(to, reply)
	}
}

// signTokens adds the signed list of tokens to b, if that changes them. So does a term's first write, since the authority may be new.
func (l *leader) signTokens(b *state.Batch) {
	isToken := func(key string) bool { return state.TopicOfRecord(key) == state.TokenTopic }
	changes := slices.ContainsFunc(b.Records.Drop, isToken) || slices.ContainsFunc(slices.Collect(maps.Keys(b.Records.Put)), isToken)
	if l.signedTokens && !changes {
		return
	}
	l.signedTokens = true
	records := map[string][]byte{}
	maps.Copy(records, l.state.View.Records)
	for _, key := range b.Records.Drop {
		delete(records, key)
	}
	maps.Copy(records, b.Records.Put)
	list := node.ListTokens(b.Revision, records)
	switch _, listed := records[access.ListRecord]; {
	case l.config.Notary != nil && (listed || len(list.Hashes) > 0):
		list.Signature = l.config.Notary.Sign(list.Statement(cmp.Or(b.Cluster, &l.state.View.Cluster).ID))
		state.Put(&b.Records, access.ListRecord, []byte(wire.EncodeOnce(list)))
	case listed:
		state.Drop(&b.Records, access.ListRecord)
	}
}
