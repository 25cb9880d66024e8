package chain

import (
	"errors"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

const first = 1000

var id = epoch.ID{Group: 7, Number: 2}

// atOnce does background work before it returns.
type atOnce struct{ node.Env }

func (atOnce) Background(work func(), then func(node.Now)) { work(); then(node.Now{}) }

func open(t *testing.T, d *memdisk.Disk) *Store {
	s, err := Open(d, atOnce{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func digestOf(second reading.Second) epoch.Hash { return epoch.Hash{byte(second), byte(second >> 8)} }

// linkAt returns a link of the true chain.
func linkAt(second reading.Second) epoch.Link {
	link := epoch.Origin(first)
	for link.Second < second {
		link = link.Next(digestOf(link.Second + 1))
	}
	return link
}

func add(c *Chain, from, through reading.Second) {
	for link := linkAt(from - 1); link.Second < through; link = link.Next(digestOf(link.Second + 1)) {
		c.Add(link, digestOf(link.Second+1))
	}
}

// mustHave fails unless exactly the seconds from from on have digests that lead to the record.
func mustHave(t *testing.T, c *Chain, from, record reading.Second) {
	t.Helper()
	trusted := linkAt(record)
	for second := reading.Second(first - 1); second <= record+1; second++ {
		if digest, ok := c.Digest(trusted, second); ok != (from <= second && second <= record) || ok && digest != digestOf(second) {
			t.Fatalf("second %d: %v, %x", second, ok, digest[:2])
		}
	}
}

func keepAll(city.StationID, reading.Second) bool { return false }

func sync(s *Store, now node.Now, expired func(city.StationID, reading.Second) bool) (err error) {
	s.Sync(func(_ node.Now, result error) { err = result })
	s.Advance(now, expired)
	return err
}

func TestADigestCountsOnlyIfItLeadsToTheRecord(t *testing.T) {
	c := open(t, memdisk.New(1)).Of(id)
	add(c, first, 1100)
	add(c, 1102, 1200)
	mustHave(t, c, first, 1090)
	mustHave(t, c, 1102, 1190)
	if _, ok := c.Digest(epoch.Link{Second: 1190}, 1190); ok {
		t.Error("a digest counts under another head")
	}
}

func TestAGapOrAFalsePartIsReplacedByDigestsFromAnyStation(t *testing.T) {
	whole, c := open(t, memdisk.New(1)).Of(id), open(t, memdisk.New(2)).Of(id)
	add(whole, first, 1300)
	add(c, 1250, 1300)
	c.Add(linkAt(1100), epoch.Hash{31: 1})
	for wanted := c.Back(linkAt(1280), first); wanted.Second >= first; wanted = c.Back(linkAt(1280), first) {
		forged := whole.Before(wanted, 50)
		forged.Digests[0][5]++
		if c.Fill(wanted, forged) || !c.Fill(wanted, whole.Before(wanted, 50)) {
			t.Fatalf("before second %d, false digests are taken, or true ones are not", wanted.Second)
		}
	}
	mustHave(t, c, first, 1300)
}

func TestWhatWasSyncedOutlivesAPowerLossAndAFailedSync(t *testing.T) {
	d := memdisk.New(1)
	s := open(t, d)
	add(s.Of(id), first, 1070)
	d.FailSyncs(1)
	if sync(s, node.Now{}, keepAll) == nil {
		t.Fatal("the failure is not reported")
	}
	add(s.Of(id), 1071, 1140)
	err := sync(s, node.Now{}, keepAll)
	add(s.Of(id), 1141, 1150)
	if err = errors.Join(err, sync(s, node.Now{}, keepAll)); err != nil {
		t.Fatal(err)
	}
	d.PowerLoss()
	mustHave(t, open(t, d).Of(id), first, 1150)
}

func TestExpiredDigestsLeaveMemoryAndDisk(t *testing.T) {
	d := memdisk.New(1)
	s := open(t, d)
	add(s.Of(id), first, 1087)
	err := sync(s, node.Now{}, keepAll)
	add(s.Of(id), 1088, 1200)
	err = errors.Join(err, sync(s, node.Now{Mono: fileAge}, func(_ city.StationID, second reading.Second) bool { return second < 1100 }))
	if err != nil {
		t.Fatal(err)
	}
	mustHave(t, s.Of(id), 1088, 1200)
	mustHave(t, open(t, d).Of(id), 1088, 1200)
}

// unsynced is a folder whose process is killed before any sync has had an effect.
type unsynced struct{ disk.Folder }

type unsyncedFile struct{ disk.File }

func (unsynced) Sync() error     { return nil }
func (unsyncedFile) Sync() error { return nil }

func (u unsynced) Create(name string) (disk.File, error) {
	f, err := u.Folder.Create(name)
	return unsyncedFile{f}, err
}

func TestDigestsThatAnEarlierProcessLeftUnsyncedAreDurableAfterASync(t *testing.T) {
	for name, faults := range map[string]struct {
		killed                  bool
		failBefore, failAtStart int
	}{
		"it was killed before its sync":     {killed: true},
		"the first sync after that fails":   {killed: true, failAtStart: 1},
		"it was killed after a failed sync": {failBefore: 1},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				d := memdisk.New(seed)
				earlier := open(t, d)
				if faults.killed {
					earlier.folder = unsynced{d}
				}
				add(earlier.Of(id), first, 1070)
				d.FailSyncs(faults.failBefore)
				_ = sync(earlier, node.Now{}, keepAll)

				d.FailSyncs(faults.failAtStart)
				s := open(t, d)
				add(s.Of(id), first, 1080)
				if err := sync(s, node.Now{}, keepAll); err != nil {
					t.Fatal(err)
				}
				d.PowerLoss()
				mustHave(t, open(t, d).Of(id), first, 1080)
			}
		})
	}
}
