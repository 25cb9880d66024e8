package folderid

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/platform/disk"
)

func expect(t *testing.T, d disk.Folder, random uint64, want Folder) {
	t.Helper()
	if got, err := Open(d, random); got != want || err != nil {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestAFolderKeepsItsIDOnlyWhileItCanBeBelieved(t *testing.T) {
	d := memdisk.New(1)
	expect(t, d, 1, Folder{1, Empty})
	d.PowerLoss()
	expect(t, d, 2, Folder{1, Kept})
	d.FlipBit()
	expect(t, d, 3, Folder{3, Damaged})
	disk.WriteFile(d, RestoredFile, nil)
	expect(t, d, 4, Folder{4, Restored})
	d.PowerLoss()
	expect(t, d, 5, Folder{4, Kept})
	Renew(d, 6)
	expect(t, d, 7, Folder{6, Kept})
	d.Wipe()
	expect(t, d, 8, Folder{8, Empty})
}

func TestARestoredFolderLosesItsIDWhereverThePowerFails(t *testing.T) {
	for seed := range 200 {
		d := memdisk.New(uint64(seed))
		expect(t, d, 1, Folder{1, Empty})
		disk.WriteFile(d, RestoredFile, nil)
		d.CutAfter(seed % 10)
		Open(d, 2)
		d.PowerLoss()
		if got, err := Open(d, 3); got.ID == 1 || err != nil {
			t.Fatalf("seed %d: got %+v, %v", seed, got, err)
		}
	}
}
