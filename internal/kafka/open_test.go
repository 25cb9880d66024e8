package kafka

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestASourceThatStartsHoldsUpNoLiveReading(t *testing.T) {
	known.Bug(t, "standing-vehicles-miss-the-first-grace")
	if b := newSource(stands(0)).read(t.Context(), lastMessage(40)); len(b.unsure) > 0 {
		t.Errorf("%+v wait for the partition's past", b.unsure)
	}
}
