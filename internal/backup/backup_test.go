package backup

import (
	"strings"
	"testing"
)

const firstFormat = `{"gridline_backup":1,"cluster":"x7","taken":"2027-01-01T00:00:00Z",
"queries":{"harbor":{"area":{"type":"LineString","coordinates":[[0,0],[1,1]]},"width_m":30,"quantiles":[0.85],"window_s":60,"refresh_s":1,"epsilon":0.01}},
"rules":{"jam":{"query":"harbor","quantile":0.85,"below_mps":3,"hold_s":20}}}`

func TestTheFirstFormatStaysReadable(t *testing.T) {
	b, err := Parse([]byte(firstFormat))
	if err != nil || b.Queries["harbor"].WidthM != 30 || *b.Rules["jam"].BelowMPS != 3 {
		t.Fatalf("%+v, %v", b, err)
	}
}

func TestWhatIsNotACompleteBackupOfAKnownFormatIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{"queries":[],"gridline_backup":2}`: "format 2",
		firstFormat[:100]:                    "not a complete backup",
		`{"bbox":[0,0,1,1]}`:                 "not a Gridline backup",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(firstFormat))
	f.Fuzz(func(t *testing.T, text []byte) {
		if b, err := Parse(text); err == nil && b.Format != format {
			t.Errorf("took format %d", b.Format)
		}
	})
}
