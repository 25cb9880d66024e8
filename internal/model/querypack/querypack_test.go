package querypack

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// fill gives every field a random value, so that one which is added to a query and not to its record is noticed.
func fill(v reflect.Value, random *rand.Rand) {
	if tags, ok := v.Addr().Interface().(*reading.Tags); ok {
		*tags, _ = reading.TagsOf([]string{"550", "acme"}[:random.Intn(3)]...)
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random)
		}
	case reflect.Slice:
		for i := range random.Intn(4) {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			fill(v.Index(i), random)
		}
	default:
		value, _ := quick.Value(v.Type(), random)
		v.Set(value)
	}
}

func randomQueries(n int) []*view.Query {
	queries, random := make([]*view.Query, n), rand.New(rand.NewSource(1))
	for i := range queries {
		fill(reflect.ValueOf(&queries[i]).Elem(), random)
	}
	return append(queries, view.Tombstone("gone"))
}

func TestEveryFieldOfAQueryIsKept(t *testing.T) {
	queries := randomQueries(100)
	got, err := Pack(queries).Unpack()
	if err != nil || len(got) != len(queries) {
		t.Fatal(len(got), err)
	}
	for i, q := range queries {
		if !reflect.DeepEqual(got[i], q) {
			t.Fatalf("%+v\nis read as\n%+v", q, got[i])
		}
	}
}

func TestAQueryThatIsLeftOutLeavesTheOthersTheirText(t *testing.T) {
	queries := randomQueries(2)
	page := Pack(queries)
	at, _ := page.Split()
	got, err := Join([]Record{nil, Record(page[at[1]:at[2]]), nil}, page[at[3]:]).Unpack()
	if err != nil || !reflect.DeepEqual(got, []*view.Query{nil, queries[1], nil}) {
		t.Errorf("%+v, %v", got, err)
	}
}

func FuzzUnpack(f *testing.F) {
	page := Pack(randomQueries(2))
	for end := 0; end <= len(page); end += 7 {
		f.Add([]byte(page[:len(page)-end]))
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		var first, again List
		if first.UnmarshalBinary(page) != nil {
			return
		}
		page, _ = first.MarshalBinary()
		if again.UnmarshalBinary(page) != nil || len(again) != len(first) {
			t.Errorf("%d queries came back as %d", len(first), len(again))
		}
	})
}
