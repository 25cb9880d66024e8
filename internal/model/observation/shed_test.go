package observation

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
)

func TestAShedIsSentWholeAndOneOfASecondAsClusterVersion9ReadsIt(t *testing.T) {
	ofSecond := Shed{Second: 100, Unobserved: 0.5, Refusals: Refusals{Shed: 7}}
	sent, got := []Shed{{Second: 90, Unobserved: 2, Run: &Run{End: 100, Silent: []city.StationID{-1, 3}}}, ofSecond}, []Shed(nil)
	encoded, err := cbor.Marshal(sent)
	if err != nil || cbor.Unmarshal(encoded, &got) != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("%+v comes back as %+v: %v", sent, got, err)
	}
	encoded, _ = cbor.Marshal(ofSecond)
	if positions, _ := cbor.Marshal([]any{100, 0.5, []int{0, 0, 7}}); !bytes.Equal(encoded, positions) {
		t.Errorf("it is sent as %x, and not %x", encoded, positions)
	}
}
