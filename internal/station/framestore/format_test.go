package framestore

import (
	"os"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

func TestAFileOfTheSecondFormatStaysReadable(t *testing.T) {
	const name = "0000000001.frames2"
	frames := [][]byte{frameOf(0, first, reading.AllSlots, 3), frameOf(0, first+1, reading.AllSlots, 0)}
	stored, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range [][]byte{stored, stored[:len(stored)-trailerSize]} { // by its footer, and without
		s := newTestCluster(t, 1, 1).stations[0]
		if err := disk.WriteFile(s.disk, name, file); err != nil {
			t.Fatal(err)
		}
		s.cluster.made, s.cluster.next = frames, first+2
		s.start()
		s.mustHold(frames)
	}
}

func TestAFileOfANewerFormatIsRefused(t *testing.T) {
	s := newTestCluster(t, 1, 1).stations[0]
	err := disk.WriteFile(s.disk, "0000000007.frames3", nil)
	if err == nil {
		_, err = Open(Frames, s.disk, s, s.id, &s.cluster.view)
	}
	if err == nil || !strings.Contains(err.Error(), "newer version") {
		t.Errorf("got %v", err)
	}
}
