package formats

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// retired are the fields that are no longer sent. A node ignores a field that it does not know, and an older
// node reads a missing one as zero, which for these is harmless. Their names must not be used again.
var retired = []string{"Costs", "Lacking", "SpareWork", "Standby", "Claim", "Sent", "Delays", "Read", "SealedMS", "WorstMS", "Width", "Shed", "Slow", "Refused",
	"SavedRevision", "Synced", "Signed", "Catalog", "WantGroups", "HolderAlive", "HolderUptimeMS", "Unchanging", "RepeatedCounts"}

// retiredKeys are the same for single messages. A station's load has had another key since version 3.
var retiredKeys = map[string][]any{"Raft": {uint64(11), uint64(12)}, "Heartbeat": {"Station", "Groups", "Waiting"}}

// retiredKinds are the messages that only older versions send in that form, with which a node does not talk.
var retiredKinds = []byte{10, 11, 12, 13, 28, 29, 65, 68, 69, 80}

// A message may gain fields, so its golden file need only lose none. The view's rows
// are in a ViewUpdate in the form in which the coordinators store them.
func TestNoMessageLosesAField(t *testing.T) {
	var today [][]byte
	for kind := range 256 {
		const null = 0xf6
		if m, err := wire.Decode([]byte{byte(kind), null}); !errors.Is(err, wire.ErrUnknownKind) {
			fill(reflect.ValueOf(m).Elem())
			today = append(today, wire.EncodeOnce(m))
		}
	}
	var old [][]byte
	if err := cbor.Unmarshal(golden(t, "messages.2", must(cbor.Marshal(today))), &old); err != nil {
		t.Fatal(err)
	}
	for _, b := range old {
		if slices.Contains(retiredKinds, b[0]) {
			continue
		}
		m, err := wire.Decode(b)
		if err != nil {
			t.Errorf("kind %d: %v", b[0], err)
			continue
		}
		var was, is any
		if err := errors.Join(cbor.Unmarshal(b[1:], &was), cbor.Unmarshal(wire.EncodeOnce(m)[1:], &is)); err != nil {
			t.Fatal(err)
		}
		for _, key := range retiredKeys[reflect.TypeOf(m).Elem().Name()] {
			delete(was.(map[any]any), key)
		}
		if where, lost := lost(was, is); lost {
			t.Errorf("%T has lost %s", m, where)
		}
	}
}

func TestAStationsLoad(t *testing.T) {
	group := wire.GroupLoad{Group: 4, Epoch: 1, Leading: true, Voting: true, Sealed: 9, Committed: 70, Members: []city.StationID{4, 5}, Readings: 800}
	group.Cells = wire.CellLoads{{Cell: 300, Slots: reading.AllSlots, Readings: 600}, {Cell: 2, Slots: 6, Readings: 200}}
	h := &wire.Heartbeat{Station: &wire.StationLoad{CPU: 0.1, CPULimit: 1, Received: 900, Groups: []wire.GroupLoad{group}}}
	if got, err := wire.Decode(golden(t, "load.3", wire.EncodeOnce(h))); err != nil || !reflect.DeepEqual(got, h) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// The golden file of all messages is older than a load's keys, so it guards none of them.
func TestAStationsLoadLosesNoField(t *testing.T) {
	var today, read wire.StationLoad
	fill(reflect.ValueOf(&today).Elem())
	old := golden(t, "load.4", must(cbor.Marshal(today)))
	var was, is any
	if err := errors.Join(cbor.Unmarshal(old, &was), cbor.Unmarshal(old, &read)); err != nil {
		t.Fatal(err)
	}
	if err := cbor.Unmarshal(must(cbor.Marshal(read)), &is); err != nil {
		t.Fatal(err)
	}
	if where, lost := lost(was, is); lost {
		t.Errorf("it has lost %s", where)
	}
}

// fill gives every part of a value something other than zero. A struct that contains its own type is filled only at the top.
func fill(v reflect.Value, within ...reflect.Type) {
	if slices.Contains(within, v.Type()) {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), within...)
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field, append(within, v.Type())...)
			}
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), within...)
	case reflect.Map:
		key := reflect.New(v.Type().Key()).Elem()
		value := reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value, within...)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case reflect.Bool:
		v.SetBool(true)
	default:
		if v.CanInt() || v.CanUint() || v.CanFloat() || v.Kind() == reflect.String {
			v.Set(reflect.ValueOf('A').Convert(v.Type()))
		}
	}
}

// lost finds a part of one decoded CBOR value that is not in another.
func lost(was, is any) (where string, _ bool) {
	switch was := was.(type) {
	case map[any]any:
		is, _ := is.(map[any]any)
		for key, value := range was {
			if where, found := lost(value, is[key]); found && !slices.Contains(retired, fmt.Sprint(key)) {
				return fmt.Sprintf(".%v%s", key, where), true
			}
		}
	case []any:
		is, _ := is.([]any)
		if len(is) != len(was) {
			return "[]", true
		}
		for i := range was {
			if where, found := lost(was[i], is[i]); found {
				return fmt.Sprintf("[%d]%s", i, where), true
			}
		}
	default:
		return "", !reflect.DeepEqual(was, is)
	}
	return "", false
}
