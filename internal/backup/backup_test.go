package backup

import (
	"encoding/json"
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
		strings.Replace(firstFormat, `{"jam":`, `{"jam":{},"jam":`, 1): "duplicate",
		`{"bbox":[0,0,1,1]}`: "not a Gridline backup",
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

func TestASubjectChangesOnlyWithWhatIsCounted(t *testing.T) {
	subject := func(old, new string) string {
		var b Backup
		if err := json.Unmarshal([]byte(strings.Replace(firstFormat, old, new, 1)), &b); err != nil {
			t.Fatal(err)
		}
		q := b.Queries["harbor"]
		return subjectOf(&q)
	}
	const stored = "5b52a90f1e47b9e02d941647"
	for old, new := range map[string]string{"[1,1]": "[1.0, 1e0]", `"window_s":60`: `"window_s":5,"name":"Quay","weight":"time","thresholds_mps":[9]`} {
		if got := subject(old, new); got != stored {
			t.Errorf("with %s it is %s", new, got)
		}
	}
	for _, field := range []string{`"width_m":31`, `"epsilon":0`, `"min_speed_mps":1`, `"heading_deg":[0,9]`, `"direction":"along"`, `"classes":["bus"]`, `"tags":["550"]`, `"weight":"distance"`} {
		if subject(`"epsilon":0.01`, `"epsilon":0.01,`+field) == stored {
			t.Errorf("%s does not change it", field)
		}
	}
	if subject("[0,0],[1,1]", "[1,1],[0,0]") == stored {
		t.Error("reversing the line does not change it")
	}
}
