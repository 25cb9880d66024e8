package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestFieldsFromANewerVersionAreSkipped(t *testing.T) {
	body, _ := cbor.Marshal(map[string]any{"Leader": "coordinator-1", "Novelty": 5})
	m, err := Decode(append([]byte{kindOf[reflect.TypeFor[*ViewUpdate]()].number}, body...))
	if err != nil || m.(*ViewUpdate).Leader != "coordinator-1" {
		t.Fatalf("got %+v, %v", m, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, kind := range kinds {
		if kind != nil {
			var buf bytes.Buffer
			Encode(&buf, kind.new())
			f.Add(buf.Bytes())
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		var buf bytes.Buffer
		Encode(&buf, m)
		if _, err := Decode(buf.Bytes()); err != nil {
			t.Fatalf("%T cannot be read back: %v", m, err)
		}
	})
}
