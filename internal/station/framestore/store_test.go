package framestore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func singleStation(t *testing.T, seed uint64) (*testCluster, *station) {
	c := newTestCluster(t, seed, 1)
	return c, c.stations[0]
}

func TestFramesAreServedFromMemoryFromDiskAndAfterARestart(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(3, 5)
	s.mustHold(c.made)
	c.seal(200, 200)
	s.mustHold(c.made)
	s.sync()
	for range 2 {
		s.start()
		s.mustHold(c.made)
	}
}

func TestAddingFramesAgainWritesNothing(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(100, 5)
	s.sync()
	s.start()
	before := s.diskBytes()
	for _, b := range c.made {
		s.Add(c.now, b)
	}
	s.sync()
	if s.diskBytes() != before {
		t.Errorf("the disk went from %d to %d bytes", before, s.diskBytes())
	}
}

func TestAFetchGetsOnlyItsGroupSecondsAndCells(t *testing.T) {
	c, s := singleStation(t, 1)
	for second := first; second < first+10; second++ {
		s.Add(c.now, frameOf(1, second, 1, 3))
		s.Add(c.now, frameOf(2, second, 1, 3))
	}
	s.sync()
	s.Add(c.now, frameOf(1, first+7, 2, 0))
	reply := s.fetch(&wire.FetchRequest{ID: 5, Group: 1, From: first + 7, To: math.MaxInt64, Cells: []grid.CellRange{{First: 3, Last: 4}}})
	if reply.ID != 5 || reply.Through != first+9 || len(reply.Frames) != 4 {
		t.Fatalf("%d frames through %d", len(reply.Frames), reply.Through-first)
	}
	for i, second := range []reading.Second{7, 7, 8, 9} {
		if f, err := frame.Decode(reply.Frames[i]); err != nil || f.Group != 1 || f.Second != first+second || len(f.Shares) != 2 || f.Shares[0].Cell != 3 {
			t.Errorf("frame %d is %+v, %v", i, f, err)
		}
	}
	for _, m := range []*wire.FetchRequest{{Group: 9, From: first, To: first}, {Group: 1, From: first + 20, To: first + 30}, {Group: 1, From: first + 5, To: first}} {
		if reply := s.fetch(m); reply.Through >= m.From || len(reply.Frames) > 0 {
			t.Errorf("%+v got %+v", m, reply)
		}
	}
}

func TestAPeerThatIsBackedUpWaitsAndHoldsUpNoOther(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(5, 5)
	s.backedUp["slow"] = 1
	s.Receive(c.now, "slow", &wire.FetchRequest{From: first, To: first})
	s.mustHold(c.made)
	if c.sent["slow"] > 0 {
		t.Error("history went ahead of live traffic")
	}
	s.backedUp["slow"] = 0
	c.run(time.Second)
	if c.sent["slow"] == 0 {
		t.Error("the fetch was never answered")
	}
}

func TestDiskAndIndexLevelOffBeyondTheRetention(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule = schedule.New(500, 60, 100)
	c.seal(1000, 1)
	const kept = 100 + Margin
	s.mustHold(c.made[len(c.made)-kept:])
	if size := len(c.made[1]); s.frames() > kept+20 || s.diskBytes() > 2*kept*size {
		t.Errorf("%d frames and %d bytes are kept", s.frames(), s.diskBytes())
	}
}

func TestFramesThatExpiredBeforeAGraceWasAddedAreNotMissing(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule = schedule.New(500, 60, 100)
	c.seal(1000, 1)
	c.view.City.Schedule, _ = c.view.City.Schedule.With([]int{3600_500}, c.next)
	c.seal(10, 1)
	if s.Stats().Missing != 0 {
		t.Errorf("%d seconds count as missing", s.Stats().Missing)
	}
}

const twoYears = 2 * 365 * 86400

func TestAnotherGroupsSealsExpireNoFrames(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule = schedule.New(500, 60, 100)
	const kept = 100 + Margin
	for seconds := range 4 * kept {
		c.seal(1, 1)
		if seconds >= kept/2 {
			s.Add(c.now, frameOf(1, c.next+twoYears, 1, 1))
		}
		if seconds%(kept/2) == 5 {
			s.mustHold(c.made[max(0, len(c.made)-kept):])
		}
	}
	if size := len(c.made[1]); s.diskBytes() > 4*kept*size {
		t.Errorf("%d bytes are kept", s.diskBytes())
	}
}

func TestFramesFromBeforeALeapOfTheSealsHaveTheirTime(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule = schedule.New(500, 60, 100)
	const kept = 100 + Margin
	c.seal(50, 1)
	before := c.made
	c.next += 10 * kept
	c.seal(10, 1)
	s.mustHold(before)
	if err := s.sync(); err != nil {
		t.Fatal(err)
	}
	s.start()
	c.seal(1, 1)
	s.mustHold(before[5:])
	c.seal(3*kept, 1)
	if s.frames() > kept+20 {
		t.Errorf("%d frames are kept", s.frames())
	}
}

func TestFramesFromBetweenTwoLeapsHaveTheirTime(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule = schedule.New(500, 60, 100)
	const kept = 100 + Margin
	c.seal(10, 1)
	c.next += Margin // as after an outage
	c.seal(kept-20, 1)
	before := c.made[len(c.made)-20:]
	c.next += twoYears
	c.seal(100, 1)
	s.mustHold(before)
	c.seal(3*kept, 1)
	if s.frames() > kept+20 {
		t.Errorf("%d frames are kept", s.frames())
	}
}

// The station's part is played as a real one would: it compacts its log after a sync, and replays the rest after a restart.
func TestWhatSyncConfirmedSurvivesCrashesFailedSyncsAndPowerLoss(t *testing.T) {
	for seed := range uint64(seeds(200)) {
		c, s := singleStation(t, seed)
		cut := 0
		for range 12 {
			switch c.random.IntN(4) {
			case 0:
				s.disk.FailSyncs(1)
			case 1:
				s.disk.CutAfter(c.random.IntN(8))
			}
			c.seal(c.random.IntN(25), 10)
			upTo := len(c.made)
			s.Sync(func(_ node.Now, err error) {
				if err == nil {
					cut = upTo
				}
			})
			c.run(time.Duration(c.random.IntN(5)) * tick)
			switch c.random.IntN(3) {
			case 0:
				continue
			case 1:
				s.disk.PowerLoss()
			}
			s.start()
			for _, b := range c.made[cut:] {
				s.Add(c.now, b)
			}
		}
		s.disk.PowerLoss()
		s.disk.FailSyncs(0)
		s.start()
		s.mustHold(c.made[:cut])
	}
}

func seeds(n int) int {
	return long.Choose(n/10, n)
}

func TestAFullDiskIsReportedAndLosesNothing(t *testing.T) {
	c, s := singleStation(t, 1)
	c.seal(40, 5)
	s.disk.SetFull(true)
	c.seal(100, 5)
	if err := s.sync(); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("sync says %v", err)
	}
	s.mustHold(c.made)
	s.disk.SetFull(false)
	if err := s.sync(); err != nil || s.failure != nil {
		t.Fatal(err, s.failure)
	}
	s.disk.PowerLoss()
	s.start()
	s.mustHold(c.made)
}

func TestAStationStopsRatherThanQueueWithoutBound(t *testing.T) {
	c, s := singleStation(t, 1)
	s.disk.SetFull(true)
	c.seal(70, 1)
	s.writes.queuedBytes += maxQueuedBytes
	c.seal(1, 1)
	if !errors.Is(s.failure, disk.ErrFull) {
		t.Errorf("failure is %v", s.failure)
	}
}

func TestAFlippedBitCostsOnlyItsFrame(t *testing.T) {
	for at, size := 0, 1; at < size; at++ {
		c, s := singleStation(t, 1)
		c.seal(20, 8) // a multiple of four readings, so that no stored bit is padding
		s.sync()
		e := s.indexes[0].entries[3]
		size = int(e.size)
		f, _ := s.disk.Open(segmentName(1))
		var b [1]byte
		f.ReadAt(b[:], int64(e.offset)+int64(at))
		f.WriteAt([]byte{b[0] ^ 1<<(at%8)}, int64(e.offset)+int64(at))
		for range 2 {
			if held := s.holdings(); len(held) != len(c.made)-1 {
				t.Errorf("byte %d: %d of %d frames are served", at, len(held), len(c.made))
			}
			s.start()
		}
	}
}

func FuzzAnySegmentServesOnlyFramesThatMatchTheirChecksums(f *testing.F) {
	d := memdisk.New(1)
	s, _ := createSegment(d, 1)
	a := &Store{kind: Frames, view: newTestCluster(nil, 1, 1).stations[0].view, writes: writeState{unwritten: map[key][]byte{}}}
	one, other := frameOf(0, first, 1, 1), frameOf(0, first+1, 1, 0)
	a.Add(node.Now{}, one)
	a.Add(node.Now{}, other)
	s.append(a.writes.queue)
	unfinished, _ := disk.ReadFile(d, segmentName(1))
	s.finish()
	finished, _ := disk.ReadFile(d, segmentName(1))
	f.Add(unfinished)
	f.Add(finished)
	f.Fuzz(func(t *testing.T, file []byte) {
		_, s := singleStation(t, 1)
		disk.WriteFile(s.disk, segmentName(1), file)
		s.start()
		for _, b := range s.fetch(&wire.FetchRequest{From: first, To: first + 9}).Frames {
			if !bytes.Equal(b, one) && !bytes.Equal(b, other) {
				t.Fatalf("served % x", b)
			}
		}
	})
}

func (a *Store) frames() (n int) {
	for _, idx := range a.indexes {
		n += len(idx.entries)
	}
	return n
}

// A new query for a street fetches one cell of its whole window.
func TestAFetchOfOneCellReadsLittleOfTheOthers(t *testing.T) {
	known.Bug(t, "a-fetch-of-one-street-reads-whole-frames")
	const seconds, cells, readings, fetches = 60, 100, 100, 10
	c := newTestCluster(t, 1, 1)
	s := c.stations[0]
	for range seconds {
		f := frame.Frame{Second: c.next}
		for cell := range grid.Cell(cells) {
			share := frame.Share{Cell: cell, Slots: reading.AllSlots}
			for i := range readings {
				share.Speeds = append(share.Speeds, reading.Speed(20*i))
				share.X, share.Y = append(share.X, uint16(c.random.Uint32())), append(share.Y, uint16(c.random.Uint32()))
			}
			f.Shares = append(f.Shares, share)
		}
		s.Add(c.now, f.Encode())
		c.next++
		c.run(time.Second)
	}
	if err := s.sync(); err != nil {
		t.Fatal(err)
	}
	before, sent := s.disk.Stats().Read, 0
	for cell := range grid.Cell(fetches) {
		for from := first; from < c.next; {
			reply := s.fetch(&wire.FetchRequest{From: from, To: c.next - 1, Cells: []grid.CellRange{{First: cell, Last: cell}}})
			sent, from = sent+len(slices.Concat(reply.Frames...)), reply.Through+1
		}
	}
	// That leaves room for one reading of every frame, by a scrub or for all the fetches.
	if read := int(s.disk.Stats().Read - before); read > s.diskBytes()+5*sent {
		t.Errorf("it read %d bytes to send %d, and its disk has %d", read, sent, s.diskBytes())
	}
}
