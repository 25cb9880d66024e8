package wire

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// fill sets every field, but for those that it leaves out by some chance.
func fill(v reflect.Value, r *rand.Rand, leftOut float64) {
	if !v.CanSet() || r.Float64() < leftOut {
		return
	}
	switch kind := v.Kind(); {
	case v.CanInt():
		v.SetInt(int64(r.Uint64()) >> r.IntN(64))
	case v.CanUint():
		v.SetUint(r.Uint64() >> r.IntN(64))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("text")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), r, 0)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), r, leftOut)
		}
	default:
		if n := 1 + r.IntN(3); kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			fill(v.Index(i), r, leftOut)
		}
	}
}

func TestEveryFieldOfAFrequentMessageArrives(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, k := range kinds {
		for i := 0; k != nil && i < 200; i++ {
			m := k.new()
			if _, ok := m.(frequent); !ok {
				break
			}
			fill(reflect.ValueOf(m).Elem(), r, float64(i%2)/3)
			b := EncodeOnce(m)
			for end := range b {
				if got, err := DecodeOwned(b[:end]); err == nil && reflect.DeepEqual(got, m) {
					t.Fatalf("%+v needs only %d of its %d bytes", m, end, len(b))
				}
			}
			got, err := Decode(b)
			clear(b)
			if err != nil || !reflect.DeepEqual(got, m) {
				t.Fatalf("%T %+v became %+v, %v", m, m, got, err)
			}
		}
	}
}
