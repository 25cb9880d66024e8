package etcd

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/lab/long"
)

func TestEachMemberInTurnCanDieAndComeBackEmpty(t *testing.T) {
	c := newTestCluster(t)
	for range 3 {
		c.write(5)
		leader := c.lead().member
		c.stop(leader)
		c.write(5)
		c.wipe(leader)
		c.start(leader)
		c.awaitRunning(leader)
	}
	c.write(1)
}

func TestALongLogIsCopiedFromItsSnapshot(t *testing.T) {
	c := newTestCluster(t)
	c.write(1100)
	a, b := c.others()
	c.stop(a)
	c.wipe(a)
	c.start(a)
	c.awaitRunning(a)
	c.stop(b)
	c.write(5)
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.write(1)
}

// In each case the last rows are on two disks alone, and one of those goes bad. Plain Raft
// would let the bad one elect the member that never had them.
func TestABadDiskNeverOutvotesTheOnlyGoodCopy(t *testing.T) {
	long.Waits(t, "each case waits for several elections")
	flip := func(pattern string) func(*testCluster, int, func()) {
		return func(c *testCluster, member int, _ func()) {
			for _, path := range c.files(member, pattern) {
				text, err := os.ReadFile(path)
				must(c.T, err)
				must(c.T, os.WriteFile(path, bytes.ReplaceAll(text, []byte("value of row-7"), []byte("valuE of row-7")), 0o600))
			}
		}
	}
	truncate := func(pattern string, size int64) func(*testCluster, int, func()) {
		return func(c *testCluster, member int, _ func()) { must(c.T, os.Truncate(c.files(member, pattern)[0], size)) }
	}
	remove := func(pattern string) func(*testCluster, int, func()) {
		return func(c *testCluster, member int, _ func()) { must(c.T, os.Remove(c.files(member, pattern)[0])) }
	}
	for name, damage := range map[string]func(c *testCluster, member int, restore func()){
		"emptied":                 func(c *testCluster, member int, _ func()) { c.wipe(member) },
		"rolled back":             func(_ *testCluster, _ int, restore func()) { restore() },
		"bit flipped in log":      flip("wal/*.wal"),
		"bit flipped in database": flip("snap/db"),
		"log cut short":           truncate("wal/*.wal", 1000),
		"database cut short":      truncate("snap/db", 9000),
		"log missing":             remove("wal/*.wal"),
		"database missing":        remove("snap/db"),
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.write(3)
			bad, behind := c.others()
			good := 3 - bad - behind
			c.stop(bad)
			restore := c.backUp(bad)
			c.start(bad)
			c.awaitRunning(bad)
			c.stop(behind)
			c.write(10)
			c.stop(good, bad)

			damage(c, bad, restore)
			c.start(bad, behind)
			c.expectNoLeader()
			c.start(good)
			c.awaitRunning(bad, behind, good)
			c.stop(good)
			c.write(1)
		})
	}
}

func TestTwoMembersRejoinOneThatKeptRunning(t *testing.T) {
	c := newTestCluster(t)
	c.write(5)
	a, b := c.others()
	c.stop(a, b)
	c.wipe(a)
	c.start(a, b)
	c.awaitRunning(a, b)
	c.write(1)
}

func TestADamagedClusterDoesNotStartAfresh(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	c.awaitRunning(0, 1, 2)
	c.stop(0, 1, 2)
	for i := range 3 {
		must(t, os.Remove(c.files(i, "wal/*.wal")[0]))
	}
	c.start(0, 1, 2)
	c.awaitObstacle(0, "empty or damaged")
	c.expectNoLeader()
}

func startAlone(t *testing.T, config Config) *Embedded {
	e, err := Embed(config)
	must(t, err)
	must(t, e.Start(t.Context()))
	return e
}

func campaign(t *testing.T, b Backend) (*Term, map[string]string) {
	term, err := b.Campaign(t.Context(), func(string) {})
	must(t, err)
	rows, err := term.Load()
	must(t, err)
	return term, asMap(rows)
}

func TestOneMemberAloneResumes(t *testing.T) {
	t.Parallel()
	config := testConfig(t, "alone", map[string]string{})
	e := startAlone(t, config)
	term, _ := campaign(t, e)
	must(t, term.Commit([]Row{{"kept", []byte("1")}, {"removed", []byte("2")}}))
	must(t, term.Commit([]Row{{Key: "removed"}}))
	e.Close()

	e = startAlone(t, config)
	defer e.Close()
	if _, rows := campaign(t, e); len(rows) != 1 || rows["kept"] != "1" {
		t.Fatal(rows)
	}
}

func TestAFlippedBitInTheDatabaseIsNoticedOrHarmless(t *testing.T) {
	t.Parallel()
	config := testConfig(t, "alone", map[string]string{})
	config.Election = 50 * time.Millisecond
	e := startAlone(t, config)
	term, _ := campaign(t, e)
	for i := range 60 {
		must(t, term.Commit([]Row{{fmt.Sprint(i % 40), fmt.Append(nil, "value ", i)}}))
	}
	_, want := campaign(t, e)
	e.Close()
	intact := config.Dir
	database, err := os.ReadFile(memberFolder(intact).path("snap", "db"))
	must(t, err)

	random, noticed := rand.New(rand.NewPCG(1, 1)), 0
	for range *flips {
		at := random.IntN(len(database) - 16)
		for bytes.Count(database[at:at+16], []byte{0}) == 16 {
			at = random.IntN(len(database) - 16)
		}
		config.Dir = filepath.Join(intact, "..", "flipped")
		must(t, os.CopyFS(config.Dir, os.DirFS(intact)))
		flipped := bytes.Clone(database)
		flipped[at] ^= 1 << random.IntN(8)
		must(t, os.WriteFile(memberFolder(config.Dir).path("snap", "db"), flipped, 0o600))

		e, err := Embed(config)
		must(t, err)
		if err := e.Start(t.Context()); errors.Is(err, errDamagedAlone) {
			noticed++
		} else if err != nil {
			t.Fatalf("byte %d: %v", at, err)
		} else if _, rows := campaign(t, e); !maps.Equal(rows, want) {
			t.Fatalf("byte %d: %v", at, rows)
		}
		e.Close()
		must(t, os.RemoveAll(config.Dir))
	}
	t.Logf("%d of %d were noticed", noticed, *flips)
}

var flips = flag.Int("flips", 20, "how many bits to flip, one at a time, in etcd's database")

func TestADeposedLeaderCanNeitherWriteNorConfirm(t *testing.T) {
	t.Parallel()
	e := startAlone(t, testConfig(t, "alone", map[string]string{}))
	defer e.Close()
	old, _ := campaign(t, e)
	campaign(t, e)
	for _, rows := range [][]Row{{{"stale", []byte("x")}}, nil} {
		// Like a leader that was paused, it has not heard of its successor.
		paused := &Term{client: old.client, prefix: old.prefix, limits: old.limits, fence: old.fence, hashes: old.hashes}
		paused.ctx, paused.cancel = context.WithCancelCause(t.Context())
		if err := paused.Commit(rows); !errors.Is(err, ErrDeposed) {
			t.Fatalf("committing %v: %v", rows, err)
		}
	}
	if _, rows := campaign(t, e); len(rows) != 0 {
		t.Fatal(rows)
	}
}

func TestAnExternalEtcdElectsANewLeaderWhenALeaseExpires(t *testing.T) {
	t.Parallel()
	config := testConfig(t, "outside", map[string]string{})
	config.ClientURL = freeURL(t)
	defer startAlone(t, config).Close()
	dial := func(name string) *External {
		o, err := Dial([]string{config.ClientURL}, "elsewhere/", name, nil)
		must(t, err)
		return o
	}
	first, second := dial("first"), dial("second")
	defer second.Close()
	var many []Row
	for i := range loadPage + 1 {
		many = append(many, Row{fmt.Sprint(i), []byte("x")})
	}
	// Writing these can outlast a lease on a busy machine, so their term has none.
	unleased, err := first.client.Put(t.Context(), first.prefix+leaderKey, "earlier")
	must(t, err)
	must(t, newTerm(t.Context(), first.client, first.prefix, externalLimits, unleased.Header.Revision).Commit(many[1:]))
	_, err = first.client.Delete(t.Context(), first.prefix+leaderKey)
	must(t, err)
	term, _ := campaign(t, first)
	must(t, term.Commit(many[:1]))

	followed := ""
	term, err = second.Campaign(t.Context(), func(leader string) { followed = leader; first.Close() })
	must(t, err)
	if rows, err := term.Load(); err != nil || len(rows) != len(many) || followed != "first" {
		t.Fatalf("followed %q, and loaded %d rows: %v", followed, len(rows), err)
	}
}

func (c *testCluster) files(member int, pattern string) []string {
	paths, err := filepath.Glob(memberFolder(c.configs[member].Dir).path(pattern))
	must(c.T, err)
	return paths
}

func FuzzPages(f *testing.F) {
	f.Add(append([]byte{8: leafPage, 10: 1, 16: bucketFlag, 20: 16, 28: 16}, make([]byte, 200)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		p := pages{bytes.NewReader(b), 64, make([]bool, len(b)/64)}
		p.check(0, 0)
	})
}

func FuzzReadImage(f *testing.F) {
	var image bytes.Buffer
	log := &raftLog{&etcdserverpb.Metadata{}, &walpb.Snapshot{}, &raftpb.HardState{}, []*raftpb.Entry{{Data: []byte("entry")}}}
	writeImage(&image, log, 2, bytes.NewBufferString("db"))
	f.Add(image.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if log, err := readImage(bytes.NewReader(b), io.Discard); err == nil {
			log.last()
		}
	})
}
