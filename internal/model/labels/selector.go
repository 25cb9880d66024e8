package labels

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	matchers "github.com/prometheus/alertmanager/pkg/labels"
)

// The limits of a selector.
const (
	MaxSelectorLength = 1000 // characters
	MaxConditions     = 16
)

// A Selector is conditions that a query's labels must all meet. The nil Selector matches every query.
type Selector []condition

type condition struct {
	name    string
	values  []string // sorted
	negated bool
}

var errSyntax = errors.New(`write conditions such as road=primary, road!=service or road=~primary|trunk, with commas between them, and "quotes" around a value that has a comma`)

// ParseSelector reads the label matchers of Prometheus and Alertmanager. The empty text is the nil Selector.
//
// A regular expression may only list values. Gateways match a million queries while answers wait, so no selector may be slow.
func ParseSelector(text string) (s Selector, _ error) {
	if text == "" {
		return nil, nil
	} else if utf8.RuneCountInString(text) > MaxSelectorLength {
		return nil, fmt.Errorf("a selector has at most %d characters", MaxSelectorLength)
	}
	parsed, err := matchers.ParseMatchers(strings.TrimSpace(text))
	doubled := func(m *matchers.Matcher) bool {
		return strings.Contains(text, "=="+strings.TrimPrefix(m.Value, "=")) && strings.HasPrefix(m.Value, "=")
	}
	if err != nil || len(parsed) == 0 || slices.ContainsFunc(parsed, doubled) {
		return nil, fmt.Errorf("%.80q is not a selector: %w", text, errSyntax)
	} else if len(parsed) > MaxConditions {
		return nil, fmt.Errorf("a selector has at most %d conditions", MaxConditions)
	}
	for _, m := range parsed {
		c := condition{m.Name, []string{m.Value}, m.Type == matchers.MatchNotEqual || m.Type == matchers.MatchNotRegexp}
		if m.Type == matchers.MatchRegexp || m.Type == matchers.MatchNotRegexp {
			if c.values, err = alternatives(m.Value); err != nil {
				return nil, err
			}
		}
		s = append(s, c)
	}
	return s, nil
}

func alternatives(pattern string) (values []string, _ error) {
	for one := range strings.SplitSeq(pattern, "|") {
		re, err := syntax.Parse(one, syntax.Perl)
		if err != nil || re.Op != syntax.OpLiteral && re.Op != syntax.OpEmptyMatch || re.Flags&syntax.FoldCase != 0 {
			return nil, fmt.Errorf(`%.80q is not a list of values such as primary|trunk: put \ before a dot or a bracket, and write name!="" for any value`, pattern)
		}
		values = append(values, string(re.Rune))
	}
	slices.Sort(values)
	return values, nil
}

// Matches reports whether some labels meet every condition.
func (s Selector) Matches(labels Set) bool {
	for _, c := range s {
		if _, listed := slices.BinarySearch(c.values, labels.Get(c.name)); listed == c.negated {
			return false
		}
	}
	return true
}
