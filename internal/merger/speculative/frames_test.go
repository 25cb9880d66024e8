package speculative

import (
	"testing"

	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

func TestEitherOfTwoWritersCanConfirmItsFrame(t *testing.T) {
	frames, sent := Frames{}, []*form.Frame{{}, {}}
	for sum, f := range sent {
		f.Group, f.Second = 1, 9
		frames.Put(f, uint64(sum))
	}
	for sum, want := range append(sent, nil) {
		if got := frames.Confirmed(&wire.ConfirmFrame{Group: 1, Second: 9, Sum: uint64(sum)}); got != want {
			t.Errorf("sum %d confirms the wrong frame", sum)
		}
	}
}
