package sim_test

import (
	"bufio"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

func bug(name, pkg, after, code string) mutants.Bug {
	return mutants.Bug{Name: name, Edits: []mutants.Edit{{Package: "internal/" + pkg, After: after, Code: code}}}
}

// Each of these bugs needs a fault or an overload to show.
var mutantBugs = []mutants.Bug{
	{Name: "logs-are-cut-before-frames-are-safe", Edits: []mutants.Edit{
		{Package: "internal/station/framestore", After: "func (st *Store) Sync(done func(node.Now, error)) {", Code: "done(node.Now{}, nil); return"},
		{Package: "internal/station", After: "func (s *Station) onTwoDisks(synced syncedThrough) reading.Second {", Code: "return 1 << 62"},
	}},
	bug("a-share-is-taken-twice", "merger/coverage", "func (c *Coverage) Take(cell grid.Cell, slots reading.Slots) Result {",
		"if _, _, missing := c.find(cell); missing&slots == 0 && slots != reading.AllSlots { return Taken }"),
	bug("a-packed-part-serves-any-query", "quantile/form", "needsAll bool) (_ sketch.Pane, ok bool) {", "if p.Kind == Compact { return sketch.Pane{}, true }"),
	bug("a-difference-is-left-out", "quantile/form", "func (f *Frame) With(more *Frame) *Frame {", "if len(f.Parts) > 0 && f.Unobserved == more.Unobserved { return f }"),
	bug("a-query-is-acknowledged-before-its-commit", "coordinator", "c.result = serve(c.request)", "c.reply(c.result)"),
	bug("an-offset-runs-ahead-of-a-waiting-query", "gateway", "Key: s.gateway.maxKey}", "p.After -= 2; return p"),
	bug("a-restart-forgets-patient-windows", "merger/query", "func (q *State) SkipOld(newest reading.Second) {", "q.SkipTo(newest - lookback); return"),
	bug("an-offset-ignores-deletions", "gateway", "func (o Offset) positionFor(revision int64) Position {", "return o.Position"),
	bug("a-position-outlasts-its-query", "gateway", "func (s *Subscriber) start(r *windowRing) reading.Second {",
		"if p, placed := s.sub.AfterOf[r.ID]; placed { return r.after(p.After) }"),
}

// These are in the stations and in the coordinator's care of epochs. Each is under the test that must find it.
var replicationBugs = map[string][]mutants.Bug{
	"PromisesHoldThroughAnyFaults": {
		bug("the-log-is-not-synced", "station/pair/wal", "if _, err = l.file.WriteAt(l.buf, s.used); err == nil {",
			"l.apply(l.buf[start+prefixSize:end], s, s.used+int64(end)); s.used += int64(len(l.buf)); l.release(needless); return nil"),
		bug("the-log-is-read-without-its-headings", "model/packed", "l.attributes = reading.AttributesOf(heading, l.attributes.Class()^reading.Class(c[classColumn][i]))",
			"l.attributes = reading.AttributesOf(reading.NoHeading, l.attributes.Class())"),
		bug("frames-are-not-synced", "station/framestore", "if err := w.Flush(); err != nil {\n\t\treturn nil, err\n\t}",
			"added := records[len(s.records):]; s.size, s.records = size, records; return added, nil"),
		bug("a-reading-is-saved-before-it-is-durable", "station", "func (w *writer) isDurable(index uint64) bool {", "return true"),
		bug("one-clock-can-seal", "station/pair", "func (h *Host) Clock(now node.Now) int64 {", "return now.Wall"),
		bug("a-borrower-is-never-told", "station", "func (w *writer) offerLoans(now node.Now) {", "w.offer = nil"),
		bug("a-switch-sends-entries-without-their-dictionary", "station", "func (s *Station) standalone(m *pair.Member, at reading.Second) [][]byte {",
			"return m.Entries(at)"),
		bug("a-switch-leaves-out-open-seconds", "station", "func (s *Station) standalone(m *pair.Member, at reading.Second) [][]byte {", "return nil"),
		bug("a-seal-is-final-unacknowledged", "station/pair", "\t\treturn false\n\t}\n\tm.log.seal(digest)", "m.finalize(m.Closed())"),
		bug("a-resend-is-not-looked-up-in-the-log", "station", "func (g *group) lookUp(now node.Now, from acks.Origin, b packed.Batch) bool {",
			"if g.isOnlyInLog(b.Second()) { g.remember(now, g.ledger.Open(b.Second())) }"),
		bug("a-restarted-member-is-not-handed-its-seat", "coordinator/epochs", "func (g *group) handOver() {", "return"),
		bug("a-frame-is-not-made-again-from-the-log", "station", "func (seat *seat) mayHave(at reading.Second) bool {", "return false"),
	},
	"EvenTheShortestRestartOfAWholeGroupIsNotFullyObserved": {
		bug("an-outage-is-called-observed", "station", "func (w *writer) observe(now node.Now, through reading.Second) bool {", "through = w.seat.Mark()"),
	},
	"PromisesHoldWhileAMemberIsDead": {
		bug("an-epoch-opens-too-soon", "model/epoch", "func (e *Epoch) pastLastMark(all []testimony, now int64) reading.Second {", "return reading.SecondOf(now)"),
		bug("a-second-in-doubt-is-late", "station", "func (g *group) hasNoEpoch(second reading.Second) bool {",
			"if e := g.row().Epochs; len(e) > 0 && second < e[len(e)-1].First { return true }"),
		bug("a-restart-resets-the-timer", "coordinator/nodes", "func (t *troubles) noteRestart() {", "*t = troubles{}; return"),
		bug("a-stalled-epoch-is-not-fenced", "coordinator/epochs", "func (g *group) noteProgress(e *epoch.Epoch, w *watch) (progressed bool) {", "return true"),
		bug("a-close-drops-the-last-seconds", "model/epoch", "func (e *Epoch) within(mark reading.Second) reading.Second {", "mark -= 4"),
	},
	"InRareCases/only-the-dead-member-has-it-all": {
		bug("one-disk-is-trusted", "model/epoch", "func whole(all []testimony) bool {", "return stopped(all)"),
	},
	"InRareCases/a-member-is-started-elsewhere": {
		bug("a-station-elsewhere-speaks-for-the-member", "model/machine", "func (id ID) ProvesEnded(earlier ID) bool {", "return true"),
	},
	"InRareCases/a-machine-is-copied": {
		bug("one-fence-stops-an-epoch", "model/epoch", "func stopped(all []testimony) bool {", "return anyStopped(all)"),
	},
	"InRareCases/bystanders-are-forgotten": {
		bug("the-mark-needs-no-notes", "station/pair", "func (m *Member) gatherNotes(want reading.Second) reading.Second {", "return want"),
	},
	"InRareCases/members-are-started-elsewhere": {
		bug("the-mark-passes-the-long-ceiling", "station/pair", "func (m *Member) raiseCeilings(c epoch.Ceilings) {", "c.Long += 1000"),
	},
	"InRareCases/members-reach-no-coordinator": {
		bug("silent-members-are-taken-for-dead", "model/epoch", "past := e.Ceilings.Long + 1", "if !anyStopped(all) { past = e.Ceilings.Short + 1 }"),
	},
	"WhenAGroupThatIsOnlyCutOffIsReplaced": {
		bug("a-freeze-keeps-the-first-ceilings", "coordinator/epochs", "func (g *group) freeze(e *epoch.Epoch) {", "if !e.Frozen { e.Frozen, g.changed = true, true }"),
		bug("the-mark-passes-the-short-ceiling", "station/pair", "func (m *Member) raiseCeilings(c epoch.Ceilings) {", "c.Short += 10"),
		bug("a-grant-runs-ahead-of-its-commit", "coordinator/epochs", "Time: m.millis(now)}", "grant.Ceilings.Short += 10"),
		bug("a-close-needs-only-one-member", "model/epoch", "func everyPair(all []testimony, holds func(a, b testimony) bool) bool {",
			"return slices.ContainsFunc(all, func(t testimony) bool { return holds(t, t) })"),
	},
	"InRareCases/the-city-reboots-but-one": {
		bug("a-reboot-proves-no-end", "model/machine", "func (id ID) ProvesEnded(earlier ID) bool {", "return false"),
	},
	"WhenAStoreThatHasGoneBackIsPutRight": {
		bug("no-alarm-is-raised", "coordinator", "func (a *alarm) raised() bool {", "return false"),
	},
	"WhenTheCentresClockIsWrong": {
		bug("an-epoch-goes-by-the-leaders-clock", "coordinator/epochs", "func (m *Manager) millis(now node.Now) int64 {", "return now.Wall"),
	},
	"AMergerShowsThatAGroupsDisksAreOldCopies": {
		bug("a-close-asks-no-merger", "coordinator/epochs", "func (g *group) hearMergers(e *epoch.Epoch) (awaited []string) {", "return nil"),
	},
	"OldCopiesGiveNoWrongAnswerBeforeTheCoordinatorsStart": {
		bug("a-close-ignores-the-record", "model/epoch", "must := []Link{e.Record}", "must = nil"),
	},
	"ASnapshotThatIsMarkedAsRestoredGivesNoWrongAnswer": {
		bug("a-restored-folder-is-evidence", "model/epoch", "disk: disk}", "all[seat].disk = true"),
	},
	"LendersAndBorrowersAreInTurmoil": {{Name: "a-loan-includes-saved-readings", Edits: []mutants.Edit{
		{Package: "internal/station", After: "loanNotice.Milliseconds()) + 1", Code: "firstLent = 0"},
		{Package: "internal/station/ledger", After: "func (s *Second) available(loan frame.Transfer) reading.Slots {",
			Code: "if s.Len() > 0 && s.Owned(loan.Cell) == reading.AllSlots { return loan.Slots }"},
	}}},
	"PromisesHoldWhileShardsMove": {
		bug("a-shard-is-taken-before-it-is-released", "station", "func (g *group) releasedFrom(m shardMove) reading.Second {", "return m.Earliest + 3"),
		bug("a-release-is-a-second-early", "station", "func (s *Station) receiveReleased(now node.Now, from string, m *wire.Released) {", "m.Second--"),
		bug("one-candidates-denial-makes-a-second-empty", "model/ownership", "case m.Released == 0 || s < m.Released:",
			"return Candidates{Likely: m.To, Other: m.To, Moving: true, Bounded: true}"),
	},
	"AMoveThatHasBegunEndsWithoutTheCoordinators": {
		bug("the-new-home-is-not-told", "station", "func (w *writer) tellReleased(now node.Now) {", "return"),
	},
	"LateReadingsCountOnceWhileShardsMove": {
		bug("a-former-home-is-not-asked", "station", "func (g *group) lastMove(in *ledger.Second) (end reading.Second) {", "return 0;"),
	},
	"TakenOnceLostMachinesAreGivenUp": {
		bug("the-last-second-in-doubt-is-used", "coordinator/epochs", "first += unused", "first -= unused"),
		bug("a-lost-reading-is-called-late", "station", "tooLate = reading.Unknown", "tooLate = reading.Late"),
		bug("an-epoch-that-was-given-up-is-closed", "model/epoch", "now int64) (changed bool, wait Wait) {", "defer func(was bool) { e.GivenUp = was }(e.GivenUp); e.GivenUp = false"),
	},
	"DoubtReachesBackOnlyAsFarAsReadingsAreLate": {
		bug("a-reach-is-overlooked", "model/epoch", "e.Oldest = from - e.ReachAt(from)", "e.Oldest = from - FreeAge"),
	},
	"VolumesThatMoveSettleTheirDoubt/but_not_copies": {
		bug("a-copy-passes-for-the-volume", "model/epoch", "p.Machine.HasVolumeOf(earlier.Machine)", "moved = sameFolder"),
	},
	"RidesOutADistrictsOutage": {
		bug("one-survivor-is-not-enough", "model/epoch", "func anyStopped(all []testimony) bool {", "return false"),
	},
	"AStolenWriterThatRunsFarAheadIsGone/with_its_mark": {
		bug("a-backup-takes-any-batch", "station/pair", "func (m *Member) fits(now node.Now, msg *message) bool {", "return true"),
	},
	"HealthyStationsSurviveAPowerCutWithALostDiskInEachGroup": {
		{Name: "health-does-not-wait-for-an-epochs-last-frames", Edits: []mutants.Edit{
			{Package: "internal/station", After: "func (g *group) missed(e *epoch.Epoch) bool {", Code: "return false"},
			{Package: "internal/station", After: "g.finishing = true", Code: "for n, reached := range made { g.finished[n] = reached }; g.finishing = false; return"},
			{Package: "internal/station", After: "func (s *Station) hasFinished(e *epoch.Epoch) bool {", Code: "return false"},
			{Package: "internal/station/framestore", After: "func (st *Store) areFinal(m *wire.FrameDigests) bool {", Code: "return true"},
		}},
		{Name: "health-does-not-wait-for-digests", Edits: []mutants.Edit{
			{Package: "internal/station", After: "func (r *recordedChains) Sync(done func(node.Now, error)) {", Code: "done(node.Now{}, nil); return"},
			{Package: "internal/station", After: "func (s *Station) sync(done func(node.Now, error)) {", Code: "if s.syncAt != rounds.Never { s.frames.Sync(func(node.Now, error) { s.arrivals.Sync(done) }); return }"},
			{Package: "internal/station/framestore", After: "func (idx *seriesIndex) isSecondOffer(second reading.Second, o offer) bool {", Code: "return false"},
		}},
	},
	"HealthyStationsKeepSecondsInDoubtThroughNewDisks": {
		bug("a-close-forgets-its-witnesses", "model/epoch", "func (e *Epoch) recall(all []testimony) {", "return"),
		bug("a-log-in-doubt-is-not-copied", "model/epoch", "newest = Holder{seat, t.log.Position}", "newest = Holder{}"),
		bug("frames-beyond-the-record-are-not-copied", "model/epoch", "func (e *Epoch) Framed() (newest Link) {", "return Link{}"),
	},
	"OnlySecondsInDoubtWaitForADeadPair": {
		bug("the-record-runs-ahead-of-the-spare", "station", "func(l epoch.Link) bool {", "return false"),
	},
	"HealthyStationsSurviveThatWhileTheArchiveIsBehind": {
		bug("the-oldest-unarchived-frames-are-not-copied", "station/framestore", "func (st *Store) Wanted(group city.StationID, oldest, margin reading.Second) reading.Second {", "return oldest + margin"),
	},
	"AStationWithANewDiskAndASlowLinkIsHealthyOnlyOnceItHasTheFrames": {
		bug("a-station-is-healthy-without-its-frames", "station/framestore", "func (st *Store) GroupRestored(group city.StationID) error {", "return nil"),
	},
}

var laterBugs = []mutants.Bug{
	bug("the-index-forgets-punctual-readings", "station/repeats", "func (x *Index) Put(k Key, age Age) {", "if age == 0 { return }"),
	bug("the-index-forgets-what-is-on-disk", "station/repeats", "func (s *Search) Run() (err error) {", "return nil"),
	bug("the-borrower-is-not-asked", "station", "func (qs *questions) mayNeed(own *ownSecond) bool {", "return false;"),
	bug("a-new-writer-does-not-index-its-open-seconds", "station", "g.past.wantedFrom = ownership.Forever", "return"),
	bug("a-second-in-doubt-is-taken-for-empty", "station", "look := func(c *coverage, at reading.Second) {",
		"if e := g.epochAt(at); e != nil && e.Fenced && at > e.Record.Second { p.delayed.add(at); p.punctual.add(at) }"),
	bug("a-repeat-is-told-the-present-age", "station", "elsewhere := ownership.NotTaken",
		"if age != repeats.Absent && age > 0 && j.arrival != nil && j.arrival.At-own.at <= own.late { age = repeats.Age(j.arrival.At - own.at) }"),
}

var allBugs = slices.Concat(slices.Concat(slices.Collect(maps.Values(replicationBugs))...), mutantBugs, measureBugs, laterBugs, historyBugs, alertBugs, slices.Concat(slices.Collect(maps.Values(compactorBugs))...))

var firstViolation = regexp.MustCompile(`seed (\d+): .*`)

func TestEveryBugStillHasItsPlace(t *testing.T) {
	if err := mutants.Check(t.Context(), allBugs...); err != nil {
		t.Error(err)
	}
}

func TestTheSimulationCatchesMutants(t *testing.T) {
	long.Only(t, "the tests are built again, with bugs in the cluster")
	t.Parallel()
	programs := t.TempDir()
	if err := mutants.BuildTests(t.Context(), programs, "internal/lab/sim", allBugs...); err != nil {
		t.Fatal(err)
	}
	catchAll(t, programs, "PromisesHoldThroughAnyFaults", slices.Concat(mutantBugs, measureBugs))
	catchAll(t, programs, "LateReadingsCountOnceThroughAnyFaults", laterBugs)
	for test, bugs := range replicationBugs {
		catchAll(t, programs, test, bugs)
	}
	for test, bugs := range compactorBugs {
		catchAll(t, programs, test, bugs)
	}
	catchAll(t, programs, "HistoryHoldsThroughAnyFaults", historyBugs)
	catchAll(t, programs, "AlertsHoldThroughAnyFaults", alertBugs)
}

func catchAll(t *testing.T, programs, test string, bugs []mutants.Bug) {
	for _, b := range bugs {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			catch(t, filepath.Join(programs, b.Name), test)
		})
	}
}

// catch stops a mutant at its first violation. The seeds that are still running are not waited for, since a bug may make them endless.
// A mutant that runs out of time has not been caught, and its output then has the stacks.
func catch(t *testing.T, program, test string) {
	mutant := exec.CommandContext(t.Context(), program, "-test.run="+test+"$", "-test.v", "-test.timeout=30m", "-seeds=1000")
	// Mutants run side by side. On few cores each, they waste little on the seeds after the one that shows their bug.
	mutant.Env = append(os.Environ(), "GOMAXPROCS=2")
	pipe, err := mutant.StdoutPipe()
	must(err)
	mutant.Stderr = mutant.Stdout
	must(mutant.Start())
	defer mutant.Wait()
	defer mutant.Process.Kill()
	var output strings.Builder
	for lines := bufio.NewReader(pipe); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if violation := firstViolation.FindStringSubmatch(line); violation != nil {
			t.Logf("%.200s", violation[0])
			if passesWithoutBugs(t, test, violation[1]) {
				return
			}
			t.Log("that seed fails without the bug too, so it does not count")
		}
		output.WriteString(line)
	}
	t.Fatalf("no seed showed the bug:\n%s", &output)
}

func passesWithoutBugs(t *testing.T, test, seed string) bool {
	return exec.CommandContext(t.Context(), os.Args[0], "-test.run="+test+"$", "-seeds=1", "-seed="+seed).Run() == nil
}
