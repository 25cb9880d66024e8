package node

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A diskNode is a node with a disk and a role that does nothing. Its background work is done when time passes.
type diskNode struct {
	*Attached
	now    Now
	work   []func()
	sent   []wire.Message
	failed error
}

type idleRole struct{}

func (idleRole) Receive(Now, string, wire.Message)       {}
func (idleRole) Lost(Now, string)                        {}
func (idleRole) Advance(Now) time.Duration               { return time.Hour }
func (idleRole) ApplyView(Now, *view.View, *view.Update) {}
func (idleRole) FillHeartbeat(Now, *wire.Heartbeat)      {}

func (n *diskNode) Send(_ string, m wire.Message) bool { n.sent = append(n.sent, m); return true }
func (n *diskNode) Queued(string) int                  { return 0 }
func (n *diskNode) Fail(err error)                     { n.failed = err }
func (n *diskNode) Background(work func(), then func(Now)) {
	n.work = append(n.work, func() { work(); then(n.now) })
}

func startOn(folder disk.Folder, role view.Role, run uint64) *diskNode {
	n := &diskNode{}
	n.Attached = Attach(idleRole{}, n, view.Node{Name: string(role) + "-0", Role: role, Run: run}, "", []string{"leader"})
	n.UseDisk(folder, slog.New(slog.DiscardHandler))
	n.pass(time.Second)
	return n
}

func (n *diskNode) pass(d time.Duration) {
	for end := n.now.Mono + d; n.now.Mono < end; n.now.Mono += 100 * time.Millisecond {
		n.Advance(n.now)
		for len(n.work) > 0 {
			do := n.work[0]
			n.work = n.work[1:]
			do()
		}
	}
}

func (n *diskNode) apply(u *view.Update) {
	n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Update: u})
}

// admit sends a whole view, in which this process holds its name.
func (n *diskNode) admit(revision int64, stations int) {
	u := &view.Update{Revision: revision, Cluster: &view.Cluster{ID: "city", City: city.File{BBox: []float64{0, 0, 0.1, 0.1}}}}
	u.Nodes.Put = map[string]view.Node{}
	u.Groups.Put = map[city.StationID]view.Group{}
	for id := range city.StationID(stations) {
		u.Cluster.City.Stations = append(u.Cluster.City.Stations, city.Station{ID: id, Lon: float64(id) / 1e4, Lat: 0.05})
		u.Nodes.Put[id.Name()] = view.Node{Name: id.Name(), Role: view.Station, Station: id, Address: "10.0.0.1:10001", HTTP: "http://10.0.0.1:10002", Run: 1 << 63}
		u.Groups.Put[id] = view.Group{Members: []city.StationID{id, (id + 1) % 3, (id + 2) % 3}, Committed: 10}
	}
	self := n.registration.Self
	self.Incarnation = revision
	u.Nodes.Put[self.Name] = self
	n.apply(u)
}

func (n *diskNode) putQueries(first, count int) {
	u := &view.Update{Since: n.view.Revision, Revision: n.view.Revision + 1}
	u.Queries.Put = map[string]view.Query{}
	for i := first; i < first+count; i++ {
		ring := make([]grid.Point, 32)
		for j := range ring {
			ring[j] = grid.Point{X: 1 << 28, Y: 1 << 29}
		}
		u.Queries.Put[fmt.Sprint(i)] = view.Query{ID: fmt.Sprint(i), Key: uint64(u.Revision), Spec: view.Spec{Area: [][][]grid.Point{{ring}}}}
	}
	n.apply(u)
}

// restarted returns a node that has saved a view, and has been started again with no leader in sight.
func restarted(role view.Role) *diskNode {
	folder := memdisk.New(1)
	n := startOn(folder, role, 1)
	n.admit(5, 3)
	n.pass(time.Second)
	folder.PowerLoss()
	n = startOn(folder, role, 2)
	n.pass(limits.OfflineStartAfter + 2*time.Second)
	return n
}

func TestTheSavedViewSurvivesPowerLossAndStaysSmall(t *testing.T) {
	folder := memdisk.New(1)
	n := startOn(folder, view.Merger, 1)
	n.admit(5, 3)
	for i := range 200 {
		n.putQueries(i%20, 10)
		n.pass(time.Second)
	}
	folder.PowerLoss()
	if text, _ := disk.ReadFile(folder, viewFileName); len(text) > 2*updateAllowance {
		t.Errorf("the file has %d bytes", len(text))
	}
	again := startOn(folder, view.Merger, 2)
	if again.Started() {
		t.Fatal("it did not wait for a leader")
	}
	if again.pass(limits.OfflineStartAfter); !again.Started() || !reflect.DeepEqual(again.view.Queries, n.view.Queries) {
		t.Errorf("it has revision %d of %d", again.view.Revision, n.view.Revision)
	}
}

func TestADamagedFileYieldsAnEarlierView(t *testing.T) {
	folder := memdisk.New(1)
	n := startOn(folder, view.Merger, 1)
	n.admit(5, 3)
	for i := range 3 {
		n.pass(time.Second)
		n.putQueries(i, 1)
	}
	n.pass(time.Second)
	text, _ := disk.ReadFile(folder, viewFileName)
	text[len(text)-10] ^= 1
	disk.WriteFile(folder, viewFileName, text)
	if saved := readView(folder); saved.Revision != 7 || len(saved.Queries.Put) != 2 {
		t.Errorf("revision %d has %d queries", saved.Revision, len(saved.Queries.Put))
	}
}

func TestASavedViewIsReplacedWholeAndNeverPatched(t *testing.T) {
	n := restarted(view.Gateway)
	if n.putQueries(0, 1); len(n.view.Queries) > 0 {
		t.Error("a change was applied to the saved view")
	}
	if n.admit(9, 3); n.view.Offline || n.view.Revision != 9 || n.failed != nil {
		t.Errorf("offline: %v at revision %d: %v", n.view.Offline, n.view.Revision, n.failed)
	}
}

func TestAProcessThatRanOfflineYieldsOnlyToALiveAndLaterOne(t *testing.T) {
	for _, c := range []struct {
		incarnation   int64
		startedAt     time.Duration // by this process's monotonic clock
		alive, yields bool
	}{
		{5, -time.Hour, true, false},
		{5, time.Second, true, false}, // a delayed message understates the uptime, and only the saved view shows the order
		{7, time.Second, false, false},
		{7, time.Second, true, true},
		{7, -time.Second, true, false},
	} {
		n := restarted(view.Gateway)
		holder := &view.Node{Name: "gateway-0", Run: 3, Incarnation: c.incarnation}
		for range 10 {
			uptime := (n.now.Mono - c.startedAt).Milliseconds()
			n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: holder, HolderAlive: c.alive, HolderUptimeMS: uptime})
			n.pass(time.Second)
		}
		if errors.Is(n.failed, ErrSuperseded) != c.yields {
			t.Errorf("%+v: %v", c, n.failed)
		}
	}
}

func TestAProcessThatRanOfflineTakesTheNameOfALaterOneOnlyAfterALastingSilence(t *testing.T) {
	n := restarted(view.Merger)
	holder := &view.Node{Name: "merger-0", Run: 3, Incarnation: 7}
	for i, step := range []struct {
		seconds     int
		alive, asks bool
	}{{5, true, false}, {5, false, false}, {1, true, false}, {5, false, false}, {5, false, true}} {
		for range step.seconds {
			uptime := (n.now.Mono - time.Second).Milliseconds()
			n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: holder, HolderAlive: step.alive, HolderUptimeMS: uptime})
			n.pass(time.Second)
		}
		if asks := n.registration.replaces == holder.Incarnation; asks != step.asks || n.failed != nil {
			t.Fatalf("step %d: it asks for the name: %v, and stops: %v", i, asks, n.failed)
		}
	}
}

func TestAProcessThatRanOfflineGivesAHolderThatTheLeaderNeverHeardAsLongToReturn(t *testing.T) {
	n := restarted(view.Merger)
	holder := &view.Node{Name: "merger-0", Run: 3, Incarnation: 7}
	for second := range 10 {
		n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: holder})
		n.pass(time.Second)
		if asks := n.registration.replaces == holder.Incarnation; asks != (second > 7) || n.failed != nil {
			t.Fatalf("after %d s, it asks for the name: %v, and stops: %v", second, asks, n.failed)
		}
	}
}

// A gateway serves all the while, and cannot answer the queries that its saved view lacks.
func TestAGatewayOnAnOldCopyLeavesItsSavedViewSoonAfterALeaderIsBack(t *testing.T) {
	n := restarted(view.Gateway)
	dead := &view.Node{Name: "gateway-0", Run: 3, Incarnation: 7}
	n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: dead})
	if n.pass(100 * time.Millisecond); !n.newestHeartbeat().Waiting {
		t.Fatal("it does not ask for the view at once")
	}
	leaders := n.view.Snapshot().Clone()
	leaders.Revision, leaders.Nodes.Put[dead.Name], leaders.Queries.Put = 8, *dead, map[string]view.Query{"newer": {ID: "newer"}}
	n.apply(leaders)
	if n.putQueries(0, 1); len(n.view.Queries) != 2 {
		t.Errorf("while it waits it has the queries %v", n.view.Queries)
	}

	for second := range 10 {
		n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: dead})
		n.pass(time.Second)
		if asks := n.registration.replaces == dead.Incarnation; asks != (second > 6) || n.newestHeartbeat().Revision != 9 {
			t.Fatalf("after %d s, it asks for the name: %v, with %+v", second, asks, n.newestHeartbeat())
		}
	}
	named := &view.Update{Since: 9, Revision: 10}
	named.Nodes.Put = map[string]view.Node{dead.Name: {Name: dead.Name, Run: n.registration.Self.Run, Incarnation: 10}}
	if n.apply(named); n.view.Offline || n.registration.Self.Incarnation != 10 || n.failed != nil {
		t.Errorf("it has not joined: %v", n.failed)
	}
}

func (n *diskNode) newestHeartbeat() *wire.Heartbeat {
	for _, m := range slices.Backward(n.sent) {
		if h, ok := m.(*wire.Heartbeat); ok {
			return h
		}
	}
	return nil
}

func TestAProcessThatRanOfflineDoesNotStopForAHolderThatNoLeaderHasHeard(t *testing.T) {
	n := restarted(view.Merger)
	holder := &view.Node{Name: "merger-0", Run: 3, Incarnation: 7}
	for range 10 { // as from one new leader after another
		n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: holder, HolderAlive: true})
		n.pass(time.Second)
	}
	if n.failed != nil || n.registration.replaces == holder.Incarnation {
		t.Errorf("it asks to replace incarnation %d: %v", n.registration.replaces, n.failed)
	}
}

func TestAProcessThatRanOfflineDoesNotYieldToAnEarlierOne(t *testing.T) {
	earlier := restarted(view.Gateway)
	startOn(earlier.file.folder, view.Gateway, 3).pass(limits.OfflineStartAfter + 2*time.Second)
	n := startOn(earlier.file.folder, view.Gateway, 4)
	n.pass(limits.OfflineStartAfter + 2*time.Second)
	holder := &view.Node{Name: "gateway-0", Run: earlier.registration.Self.Run, Incarnation: 7}
	for range 10 {
		uptime := (earlier.now.Mono + n.now.Mono).Milliseconds()
		n.Receive(n.now, "leader", &wire.ViewUpdate{Leading: true, Holder: holder, HolderAlive: true, HolderUptimeMS: uptime})
		n.pass(time.Second)
	}
	if n.failed != nil || n.registration.replaces != holder.Incarnation {
		t.Errorf("it asks to replace incarnation %d: %v", n.registration.replaces, n.failed)
	}
}

func TestAStationStartsOfflineOnlyOnceOthersHaveConfirmedItsLogs(t *testing.T) {
	for epoch, starts := range []bool{true, false} {
		n := restarted(view.Station)
		if n.Started() {
			t.Fatal("it started before any station replied")
		}
		n.Receive(n.now, "station-1", &wire.LogsReply{Logs: []wire.KnownLog{{Group: 0, Epoch: uint32(epoch), Committed: 99}}})
		if n.pass(time.Second); n.Started() != starts || starts && n.view.Groups[0].Committed != 99 {
			t.Errorf("epoch %d: started: %v, with %+v", epoch, n.Started(), n.view.Groups[0])
		}
	}
}

func TestAWitnessRepliesOnlyWithWhatIsOnItsDiskAndKeepsItsPromise(t *testing.T) {
	folder := memdisk.New(1)
	n := startOn(folder, view.Station, 1)
	ask := func(request wire.WitnessRequest) (granted bool) {
		n.sent = nil
		if n.Receive(n.now, "leader", &request); len(n.sent) > 0 && n.sent[0].(*wire.WitnessReply).Granted {
			t.Error("it replied before it had written")
		}
		n.pass(time.Second)
		for _, m := range n.sent {
			if reply, ok := m.(*wire.WitnessReply); ok {
				granted = reply.Granted
			}
		}
		folder.PowerLoss()
		n = startOn(folder, view.Station, 1)
		return granted
	}
	for i, step := range []struct {
		request wire.WitnessRequest
		granted bool
	}{
		{wire.WitnessRequest{InSync: &wire.InSyncSet{Term: 3, Number: 2}}, true},
		{wire.WitnessRequest{InSync: &wire.InSyncSet{Term: 3, Number: 1}}, false},
		{wire.WitnessRequest{Promise: &wire.Promise{Generation: 1, Run: 7}}, true},
		{wire.WitnessRequest{Promise: &wire.Promise{Generation: 1, Run: 8}}, false},
		{wire.WitnessRequest{InSync: &wire.InSyncSet{Term: 4}}, false},
		{wire.WitnessRequest{InSync: &wire.InSyncSet{Generation: 1, Term: 1 << 32}}, true},
	} {
		if ask(step.request) != step.granted {
			t.Errorf("step %d: granted is not %v", i, step.granted)
		}
	}
}

func TestAWitnessKeepsItsLastGrantThroughACutAtAnyStepOfAnAppend(t *testing.T) {
	for seed := range uint64(40) {
		folder, granted := memdisk.New(seed), uint64(0)
		for range 3 { // A later process must not append to a torn end.
			n := startOn(folder, view.Station, 1)
			if kept := n.witness.record.InSync.Number; kept < granted {
				t.Fatalf("seed %d: it granted set %d, and has kept %d", seed, granted, kept)
			}
			folder.CutAfter(8 + int(seed))
			for range 30 {
				n.sent = nil
				n.Receive(n.now, "leader", &wire.WitnessRequest{InSync: &wire.InSyncSet{Number: n.witness.record.InSync.Number + 1}, Signature: make([]byte, 8<<10)})
				n.pass(time.Millisecond)
				for _, m := range n.sent {
					if reply, ok := m.(*wire.WitnessReply); ok && reply.Granted {
						granted = reply.Record.InSync.Number
					}
				}
			}
			folder.PowerLoss()
		}
		if granted < 3 {
			t.Fatalf("seed %d: it granted only %d sets", seed, granted)
		}
	}
}

func TestAWitnessKeepsItsLastGrantThroughACutWhileSignaturesComeAndGo(t *testing.T) {
	for seed := range uint64(200) {
		folder, granted := memdisk.New(seed), uint64(0)
		n := startOn(folder, view.Station, 1)
		folder.CutAfter(int(seed / 2))
		for number := range uint64(20) {
			if n.grantsSigned(number+1, make([]byte, number/3%2*sectorBytes)) {
				granted = number + 1
			}
		}
		folder.PowerLoss()
		if kept := startOn(folder, view.Station, 1).witness.record.InSync.Number; kept < granted {
			t.Fatalf("seed %d: it granted set %d, and has kept %d", seed, granted, kept)
		}
	}
}

// A syncCounter counts the syncs of the files that are opened in it.
type syncCounter struct {
	disk.Folder
	syncs int
}

type countedFile struct {
	disk.File
	*syncCounter
}

func (c *syncCounter) Open(name string) (disk.File, error) {
	f, err := c.Folder.Open(name)
	return countedFile{f, c}, err
}

func (f countedFile) Sync() error {
	f.syncs++
	return f.File.Sync()
}

func TestAWitnessSyncsOnceForASetWithoutASignature(t *testing.T) {
	n := startOn(memdisk.New(1), view.Station, 1)
	n.grants(1)
	counter := &syncCounter{Folder: n.witness.folder}
	n.witness.folder = counter
	const large = 1 << 60
	n.Receive(n.now, "leader", &wire.WitnessRequest{InSync: &wire.InSyncSet{
		Generation: large, Term: large, Number: large, Index: large, Cluster: "sixteen-letters-",
		Runs: map[string]uint64{"coordinator-0": large, "coordinator-1": large, "coordinator-2": large},
	}})
	if n.pass(time.Millisecond); counter.syncs != 1 {
		t.Errorf("it synced %d times", counter.syncs)
	}
}

// grants reports whether a witness grants the set with some number.
func (n *diskNode) grants(number uint64) bool { return n.grantsSigned(number, nil) }

func (n *diskNode) grantsSigned(number uint64, signature []byte) bool {
	n.sent = nil
	n.Receive(n.now, "leader", &wire.WitnessRequest{InSync: &wire.InSyncSet{Number: number}, Signature: signature})
	n.pass(time.Millisecond)
	replies := sentOf[*wire.WitnessReply](n)
	return len(replies) == 1 && replies[0].Granted
}

func TestAWitnessWithADamagedFileDoesNotGoBackToAnEarlierRecord(t *testing.T) {
	t.Run("overwritten", func(t *testing.T) { damageAWitness(t, nil) })
	t.Run("appended", func(t *testing.T) { damageAWitness(t, make([]byte, sectorBytes)) })
}

func damageAWitness(t *testing.T, signature []byte) {
	const sets = 3
	folder := memdisk.New(1)
	n := startOn(folder, view.Station, 1)
	for number := range uint64(sets) {
		n.grantsSigned(number+1, signature)
	}
	folder.PowerLoss()
	whole, _ := disk.ReadFile(folder, witnessFile)
	keptFrom := func(text []byte) uint64 {
		disk.WriteFile(folder, witnessFile, text)
		return startOn(folder, view.Station, 1).witness.record.InSync.Number
	}
	if kept := keptFrom(whole); kept != sets {
		t.Errorf("from the whole file it has set %d", kept)
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for damage, text := range map[string][]byte{"flipped": flipped, "cut": whole[:i], "zeroed": slices.Concat(whole[:i], make([]byte, len(whole)-i))} {
			if kept := keptFrom(text); kept != sets && kept != 0 {
				t.Fatalf("with its file %s at byte %d, it has set %d", damage, i, kept)
			}
		}
	}
}

func TestAWitnessReadsAFileOfOneRecordAndSyncsItBeforeItRepeatsAGrant(t *testing.T) {
	for seed := range uint64(20) {
		folder := memdisk.New(seed)
		unsynced, _ := folder.Create(witnessFile)
		unsynced.WriteAt(appendRecord(nil, &wire.WitnessReply{Record: wire.WitnessRecord{InSync: wire.InSyncSet{Number: 2}}}), 0)
		n := startOn(folder, view.Station, 1)
		if n.witness.record.InSync.Number != 2 || !n.grants(2) {
			t.Fatalf("it has %+v", n.witness.record)
		}
		if folder.PowerLoss(); startOn(folder, view.Station, 1).grants(1) {
			t.Fatalf("seed %d: it has forgotten the set that it granted", seed)
		}
	}
}

func TestAWitnessKeepsTheSignaturesOfItsRecord(t *testing.T) {
	folder := memdisk.New(1)
	var got wire.WitnessSignatures
	for _, request := range []wire.WitnessRequest{
		{InSync: &wire.InSyncSet{Term: 3}, Signature: []byte("set")},
		{InSync: &wire.InSyncSet{Term: 2}, Signature: []byte("refused")},
		{Promise: &wire.Promise{Generation: 1}, Signature: []byte("promise")},
		{},
	} {
		n := startOn(folder, view.Station, 1)
		n.Receive(n.now, "leader", &request)
		n.pass(time.Second)
		for _, m := range n.sent {
			if reply, ok := m.(*wire.WitnessReply); ok {
				got = reply.Signatures
			}
		}
		folder.PowerLoss()
	}
	if string(got.InSync) != "set" || string(got.Promise) != "promise" {
		t.Errorf("it has %q", got)
	}
}

func BenchmarkSavingAView(b *testing.B) {
	for _, queries := range []int{0, 100_000} {
		folder, _ := disk.OS(b.TempDir())
		n := startOn(folder, view.Merger, 1)
		n.admit(5, 400)
		n.putQueries(0, queries)
		measure := func(what string, do func()) {
			b.Run(fmt.Sprint(what, "/", queries), func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(float64(n.file.size), "file-bytes")
			})
		}
		measure("whole", func() { n.file.add(&view.Update{}); n.pass(time.Second) })
		measure("clone", func() { n.view.Snapshot().Clone() })
		measure("read", func() { readView(folder) })
		measure("one more query", func() { n.putQueries(queries, 1); n.pass(time.Second) })
	}
}

func TestAFolderThatRecordsNoSiteCountsAsMovedOnAnotherMachineWithoutCoordinators(t *testing.T) {
	n := startStation()
	n.view.Offline = true
	stayed := n.ReplacedSite()
	n.registration.Self.Machine = "another"
	if stayed != 0 || n.ReplacedSite() == 0 {
		t.Errorf("%d, and on another machine %d", stayed, n.ReplacedSite())
	}
}

func TestAnEmptyStationBorrowsOnlyAViewThatTwoStationsAgreeOnAndThatListsItsPlace(t *testing.T) {
	lender := startStation()
	forged, moved := lender.view.Snapshot().Clone(), lender.view.Snapshot().Clone()
	forged.Records.Put = map[string][]byte{"token/forged": nil}
	moved.Nodes.Put["station-0"] = view.Node{Name: "station-0", Role: view.Station, Machine: "another"}
	for name, c := range map[string]struct {
		second        string
		first, other  *view.Update
		shouldBeTaken bool
	}{
		"the same":     {"station-2", lender.view.Snapshot(), lender.view.Snapshot(), true},
		"one station":  {"station-1", forged, forged, false},
		"not stations": {"merger-0", forged, forged, false},
		"different":    {"station-2", lender.view.Snapshot(), forged, false},
		"elsewhere":    {"station-2", moved, moved, false},
	} {
		n := startOn(memdisk.New(1), view.Station, 2)
		n.pass(limits.OfflineStartAfter)
		n.Receive(n.now, "station-1", &wire.LogsReply{View: c.first})
		n.Receive(n.now, c.second, &wire.LogsReply{View: c.other})
		if n.pass(time.Second); n.view.Offline != c.shouldBeTaken || n.grantLease(n.now, &wire.LeaseRequest{}) {
			t.Errorf("%s: taken: %v", name, n.view.Offline)
		}
	}
}

// The coordinators take rows back from a view that they do not know. So they must hear of it before they replace it, and must
// be able to refuse one of another cluster, also if the folder has lost its own note of that.
func TestEveryHeartbeatNamesTheSavedViewAndItsCluster(t *testing.T) {
	for _, role := range []view.Role{view.Station, view.Gateway} {
		n := restarted(role)
		if len(sentOf[*wire.Heartbeat](n)) == 0 {
			t.Errorf("a %s sends no heartbeat", role)
		}
		for _, h := range sentOf[*wire.Heartbeat](n) {
			if h.SavedRevision != 5 || h.Cluster != "city" {
				t.Errorf("a %s says that it has revision %d of cluster %q", role, h.SavedRevision, h.Cluster)
				break
			}
		}
	}
}

func sentOf[M wire.Message](n *diskNode) (sent []M) {
	for _, m := range n.sent {
		if m, ok := m.(M); ok {
			sent = append(sent, m)
		}
	}
	return sent
}
