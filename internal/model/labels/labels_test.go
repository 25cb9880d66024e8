package labels

import (
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
)

func TestASelectorMatchesAsInPrometheus(t *testing.T) {
	set := SetOf(map[string]string{"road": "primary", "district": "St. Pauli, Süd", "route": "7 A"})
	for text, want := range map[string]bool{
		``: true, `road=primary`: true, ` {road = "primary"} `: true, `road=prim`: false, `road!=primary`: false, `Road=primary`: false,
		`road=~trunk|primary`: true, `road=~prim`: false, `road!~"trunk|primary"`: false, `road=primary,route=7`: false, `road=primary, route=7 A`: true,
		`district="St. Pauli, Süd"`: true, `district=~"Altona|St\. Pauli, Süd"`: true, `primary=route`: false,
		`team=""`: true, `team!=""`: false, `team!=roads`: true, `team=~roads|`: true, `road!=""`: true,
	} {
		if s, err := ParseSelector(text); err != nil || s.Matches(set) != want {
			t.Errorf("%s: want %v, got %v and %v", text, want, s.Matches(set), err)
		}
	}
}

func TestWhatIsNoSelectorIsRefusedRatherThanMatchingAllOrNothing(t *testing.T) {
	for _, text := range []string{
		` `, `{}`, `,`, `road`, `road==primary`, `road in (a,b)`, `road="a`, `a-b=c`, `road=~prim.*`, `road=~(?i)a`, `road=~(`,
		strings.Repeat("a=b,", MaxConditions+1), "a=" + strings.Repeat("b", MaxSelectorLength),
	} {
		if _, err := ParseSelector(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestLabelsAreHeldToTheirLimits(t *testing.T) {
	full := map[string]string{}
	for i := range MaxLabels {
		full[fmt.Sprintf("_%0*d", MaxNameLength-1, i)] = strings.Repeat("ö", MaxValueLength)
	}
	if err := Check(full); err != nil || !maps.Equal(maps.Collect(SetOf(full).All()), full) {
		t.Errorf("the most that is allowed does not come back: %v", err)
	}
	for _, bad := range []map[string]string{
		Merge(full, map[string]string{"a": "b"}), {"": "a"}, {"1a": "b"}, {"a b": "c"}, {"a": "b\x00c"},
		{strings.Repeat("a", MaxNameLength+1): "b"}, {"a": strings.Repeat("b", MaxValueLength+1)},
	} {
		if Check(bad) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func BenchmarkMatches(b *testing.B) {
	s, _ := ParseSelector("road=~motorway|trunk|primary")
	set := SetOf(map[string]string{"direction": "northbound", "kind": "street", "road": "primary"})
	for b.Loop() {
		s.Matches(set)
	}
}

func TestWhatPrometheusReadsOtherwiseIsNotTakenForAValue(t *testing.T) {
	for _, text := range []string{
		`team!='roads'`, `team='roads'`, "team!=`roads`", `team!=“roads”`, `team!~'a|b'`, `team=~a|'b'`, `team!=a stage=b`, `team=a and b=c`,
		`team!=a or b`, `team!=a;b`, `team!=a|b`, `team!=~a`, `team!=(a)`, `team!=$TEAM`, `team!=`, `team=`, `{team!=a}}`, `team!="ro\u0061ds"`,
		"team=\"a\x1b[2J\"", "team=\"a\nb\"",
	} {
		if _, err := ParseSelector(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestASavedRuleKeepsASelectorThatWouldBeRefused(t *testing.T) {
	s, err := ParseSavedSelector(`district!=Old Town`)
	if err != nil || s.Matches(SetOf(map[string]string{"district": "Old Town"})) || !s.Matches(Set{}) {
		t.Errorf("got %v, %v", s, err)
	}
}

func TestASavedSelectorIsSpeltAnewWithTheSameMeaning(t *testing.T) {
	for _, text := range []string{`zone!=old town`, `team!=`, `a=b=c,d=`, `zone!~St\. Pauli|a\\\\b|`, `a='b'`, `a=~b c`, `a!="b \"c\", d\e"`} {
		saved, err := ParseSavedSelector(text)
		if again, refusal := ParseSelector(saved.String()); err != nil || refusal != nil || !reflect.DeepEqual(saved, again) {
			t.Errorf("%s becomes %s: %v, %v", text, again, err, refusal)
		}
	}
}
