package process

import (
	"testing"

	"github.com/gridline/gridline/internal/platform/wire"
)

func TestTheAddressOfAnAddedCoordinatorIsLearnt(t *testing.T) {
	p := &Process{coordinators: newCoordinatorAddresses(map[string]string{"a": "near:1"})}
	(*meshHandler)(p).learnAddresses(&wire.ViewUpdate{Coordinators: map[string]string{"a": "far:1", "d": "new:1"}})
	if a, d := p.addressOf("a"), p.addressOf("d"); a != "near:1" || d != "new:1" {
		t.Errorf("the addresses are %q and %q", a, d)
	}
}
