package wire

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/version"
)

// The files in testdata describe the messages of the oldest cluster version in which this program can run, and with them the view's rows.
// They are never written again once that version is released.

var update = flag.Bool("update", false, "describe the messages of the oldest cluster version, unless they have been described")

func pinned(t *testing.T, name string, today []string) []string {
	path := fmt.Sprintf("testdata/%s.%d", name, version.Program.Oldest)
	if _, err := os.Stat(path); *update && err != nil {
		if err := os.WriteFile(path, []byte(strings.Join(today, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

// describe adds a line for each value that CBOR writes of a type, and for each struct that it writes by position. It names no Go type, so those may be renamed.
func describe(lines []string, path string, t reflect.Type, within []reflect.Type) []string {
	_, codesItself := reflect.PointerTo(t).MethodByName("UnmarshalBinary")
	switch kind := t.Kind(); {
	case codesItself || kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return append(lines, path+" bytes")
	case slices.Contains(within, t):
		return append(lines, path+" as above")
	case kind == reflect.Pointer:
		return describe(lines, path, t.Elem(), within)
	case kind == reflect.Slice || kind == reflect.Map:
		return describe(lines, path+"[]", t.Elem(), within)
	case kind == reflect.Array:
		return describe(lines, fmt.Sprintf("%s[%d]", path, t.Len()), t.Elem(), within)
	case kind != reflect.Struct:
		return append(lines, path+" "+kind.String())
	}
	marker, _ := t.FieldByName("_")
	byPosition, fields := strings.Contains(marker.Tag.Get("cbor"), "toarray"), 0
	for field := range t.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		if key == "-" || !field.IsExported() && !field.Anonymous {
			continue
		}
		inner := path + "." + cmp.Or(key, field.Name)
		if byPosition {
			inner = fmt.Sprintf("%s#%d", path, fields)
		} else if field.Anonymous && key == "" {
			inner = path
		}
		lines, fields = describe(lines, inner, field.Type, append(within, t)), fields+1
	}
	if byPosition {
		lines = append(lines, fmt.Sprintf("%s has %d positions", path, fields))
	}
	return lines
}

func TestTheLastReleaseCanReadEveryMessageAndKeepEveryRow(t *testing.T) {
	var today []string
	for _, k := range kinds {
		if k != nil {
			today = describe(today, fmt.Sprint(k.number), reflect.TypeOf(k.empty), nil)
		}
	}
	released := pinned(t, "fields", today)
	for _, line := range released {
		if !slices.Contains(today, line) {
			t.Errorf("kind %s is gone or has changed: add a field or a kind of message beside it instead", line)
		}
	}
	rows := fmt.Sprintf("%d.Update.", kindOf[reflect.TypeFor[*ViewUpdate]()].number)
	for _, line := range today {
		if strings.HasPrefix(line, rows) && !slices.Contains(released, line) && version.Program.Newest == version.Program.Oldest {
			t.Errorf("kind %s is new, and an old coordinator would drop it from its row: it needs a new cluster version", line)
		}
	}
}

func TestTheUsualFieldsOfFrequentMessagesKeepTheirPlaces(t *testing.T) {
	var today []string
	for _, k := range kinds {
		if k == nil {
			continue
		}
		if m, ok := k.new().(frequent); ok {
			fill(reflect.ValueOf(m).Elem(), rand.New(rand.NewPCG(1, 1)), 0)
			today = append(today, hex.EncodeToString(EncodeOnce(m)))
		}
	}
	for _, line := range pinned(t, "frequent", today) {
		released, _ := hex.DecodeString(line)
		if m, err := Decode(released); err != nil || !bytes.Equal(EncodeOnce(m), released) {
			t.Errorf("the last release's %T is not read and written as it was: %v", KindOf(released), err)
		}
	}
}
