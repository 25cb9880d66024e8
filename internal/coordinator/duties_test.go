package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (w *simCluster) holder() view.Holder {
	return view.DecodeHolder(w.view().Records[view.AlertDuty.Key()])
}

func dutyWrite(term int64, value string) control.Request {
	return control.Request{DutyWrite: &control.DutyWrite{Duty: view.AlertDuty, Term: term, Records: []control.Record{{Key: "work/a", Value: []byte(value)}}}}
}

func TestADutyMovesOnlyFromAGatewayThatCannotDoIt(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	second := view.Node{Name: "gateway-1", Role: view.Gateway}
	holder := w.holder()
	reached, unreached := &wire.Webhooks{Reached: []uint64{7}}, &wire.Webhooks{Unreached: []uint64{7}}
	for _, step := range []struct {
		name    string
		do      func()
		gateway string
		newTerm bool
	}{
		{"another gateway starts", func() { w.start(second, "") }, "gateway-0", false},
		{"the leader changes", func() { w.elect(coordinatorNames[1]) }, "gateway-0", false},
		{"only the other hears the mergers", func() { w.hosts["gateway-1"].role.inTouch = true }, "gateway-1", true},
		{"both hear them", func() { w.hosts["gateway-0"].role.inTouch = true }, "gateway-1", false},
		{"neither reaches a webhook", func() { w.hosts["gateway-0"].role.webhooks, w.hosts["gateway-1"].role.webhooks = unreached, unreached }, "gateway-1", false},
		{"only the other reaches it", func() { w.hosts["gateway-0"].role.webhooks = reached }, "gateway-0", true},
		{"it is the other way round", func() { w.hosts["gateway-0"].role.webhooks, w.hosts["gateway-1"].role.webhooks = unreached, reached }, "gateway-1", true},
		{"the holder dies", func() { w.kill("gateway-1") }, "gateway-0", true},
		{"the last gateway restarts", func() { w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "") }, "gateway-0", true},
	} {
		before := holder
		step.do()
		w.Run(10 * time.Second)
		holder = w.holder()
		if holder.Gateway != step.gateway || (holder.Term > before.Term) != step.newTerm {
			t.Fatalf("when %s, the duty goes from %+v to %+v", step.name, before, holder)
		}
		w.expect(nil, dutyWrite(holder.Term, step.name))
		if step.newTerm {
			w.expect(control.ErrConflict, dutyWrite(before.Term, "too late"))
		}
		if got := string(w.view().Records["work/a"]); got != step.name {
			t.Fatalf("when %s, the record is %q", step.name, got)
		}
	}
}

func TestALateTryOfAHoldersWriteUndoesNoLaterOne(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	first := dutyWrite(w.holder().Term, "first")
	first.Origin.Seen = w.view().Revision
	w.expect(nil, first)
	w.expect(nil, dutyWrite(w.holder().Term, "second"))
	if reply := w.expect(nil, first); !reply.Stale || string(w.view().Records["work/a"]) != "second" {
		t.Errorf("got %+v, and the record is %q", reply, w.view().Records["work/a"])
	}
}
