package formats

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/platform/wire"
)

// retired are the fields of old rows that only the upgrade reads. Their names must not be used again.
var retired = []string{"Absent", "Epoch", "Committed", "Bootstrapping", "LostAt", "Stopping", "GivenUp", "Predecessors", "End", "Handover", "Unfenced", "Emptied"}

// The golden file has a message of each kind. The view's rows are in a ViewUpdate, in the form in which the coordinators store them.
func TestNoStoredRowLosesAField(t *testing.T) {
	var old [][]byte
	if err := cbor.Unmarshal(golden(t, "messages.2", nil), &old); err != nil {
		t.Fatal(err)
	}
	kind := wire.EncodeOnce(&wire.ViewUpdate{})[0]
	b := old[slices.IndexFunc(old, func(b []byte) bool { return b[0] == kind })]
	var was, is struct{ Update any }
	if err := errors.Join(cbor.Unmarshal(b[1:], &was), cbor.Unmarshal(wire.EncodeOnce(must(wire.Decode(b)))[1:], &is)); err != nil || was.Update == nil {
		t.Fatal(was, err)
	}
	if where, lost := lost(was.Update, is.Update); lost {
		t.Errorf("%s is lost", where)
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
