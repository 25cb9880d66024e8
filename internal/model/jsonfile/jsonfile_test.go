package jsonfile

import (
	"strings"
	"testing"
)

func TestAFileGivesItsTextOrTheCause(t *testing.T) {
	for file, want := range map[string]string{
		`"ä"`: `"ä"`, "\ufeff\"ä\"": `"ä"`, "\xff\xfe\"\x00\xe4\x00\"\x00": `"ä"`,
		"\"\xe4\"": "not UTF-8", "\n": "empty", "SQLite format 3\x00\x10": "GeoPackage", "<?xml": "KML", "{\n\"a\": 1,\n}": "line 3",
	} {
		text, err := Text([]byte(file))
		if err == nil && string(text) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v; want %q", file, text, err, want)
		}
	}
}
