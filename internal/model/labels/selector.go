package labels

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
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

// A condition requires a label to have one of some values or, if negated, none of them.
type condition struct {
	name    string
	values  []string // sorted
	negated bool
}

var errSyntax = errors.New(`write conditions such as road=primary, road!=service or road=~primary|trunk, with commas between them, and "double quotes" around a value that is empty or more than a word`)

// oneCondition matches the first condition of a selector, and its comma. It yields the operator, and the value with or without quotes.
var oneCondition = regexp.MustCompile(`^\s*\w+\s*(=~|!~|!=|=)\s*(?:("(?:[^"\\]|\\.)*")|([^,]*?))\s*(?:,|$)`)

// ParseSelector reads the label matchers of Prometheus and Alertmanager. The empty text is the nil Selector.
//
// A regular expression may only list values. Gateways match a million queries while answers wait, so no selector may be slow.
func ParseSelector(text string) (Selector, error) {
	if utf8.RuneCountInString(text) > MaxSelectorLength {
		return nil, fmt.Errorf("a selector has at most %d characters", MaxSelectorLength)
	} else if strings.ContainsFunc(text, unicode.IsControl) {
		return nil, errors.New("a selector has no control characters")
	}
	rest := strings.TrimSpace(text)
	if strings.HasPrefix(rest, "{") && strings.HasSuffix(rest, "}") {
		rest = strings.TrimSpace(rest[1 : len(rest)-1])
	}
	for rest != "" {
		found := oneCondition.FindStringSubmatch(rest)
		if found == nil || !unmistakable(found[1], found[2], found[3]) {
			return nil, fmt.Errorf("%.80q is not a selector: %w", text, errSyntax)
		}
		rest = rest[len(found[0]):]
	}
	return ParseSavedSelector(text)
}

// unmistakable reports whether a condition's value can mean only itself. Other quotes, an unknown escape or a second condition
// would become part of a value that no query has, and after != that chooses every query.
func unmistakable(operator, quoted, bare string) bool {
	list, negated := strings.HasSuffix(operator, "~"), strings.HasPrefix(operator, "!")
	if quoted != "" {
		return list || !strings.Contains(strings.NewReplacer(`\\`, "", `\"`, "").Replace(quoted), `\`)
	}
	for value := range strings.SplitSeq(bare, "|") {
		if first, _ := utf8.DecodeRuneInString(value); unicode.Is(unicode.Quotation_Mark, first) {
			return false
		}
	}
	beyondAWord := func(r rune) bool {
		return !unicode.In(r, unicode.L, unicode.N, unicode.M) && !strings.ContainsRune("_-./:+@", r) && !(list && strings.ContainsRune(`|\`, r))
	}
	return bare != "" && !strings.ContainsAny(bare, "=~{}\"`") && !(negated && strings.ContainsFunc(bare, beyondAWord))
}

// ParseSavedSelector reads the selector of a rule that has been accepted. It takes whatever follows an operator for the value,
// so that such a rule keeps its meaning even if ParseSelector would refuse it.
func ParseSavedSelector(text string) (s Selector, _ error) {
	if text == "" {
		return nil, nil
	}
	rest := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(text), "{"), "}")
	for s == nil || strings.TrimSpace(rest) != "" {
		if len(s) == MaxConditions {
			return nil, fmt.Errorf("a selector has at most %d conditions", MaxConditions)
		}
		one := upToComma.FindString(rest)
		rest = strings.TrimPrefix(rest[len(one):], ",")
		// The library would compile a regular expression, and a short one can take 128 MB. So it is given a plain operator.
		plain := listOperator.ReplaceAllString(one, "$1$2= ")
		m, err := matchers.ParseMatcher(plain)
		if err != nil {
			return nil, fmt.Errorf("%.80q is not a selector: %w", text, errSyntax)
		}
		c := condition{m.Name, []string{m.Value}, m.Type == matchers.MatchNotEqual}
		if plain != one {
			if c.values, err = alternatives(m.Value); err != nil {
				return nil, err
			}
		}
		s = append(s, c)
	}
	return s, nil
}

var (
	upToComma    = regexp.MustCompile(`(?s)^(?:\\["\\]|"(?:\\.|[^"\\])*"|[^,])*`) // the first that is not in quotes
	listOperator = regexp.MustCompile(`^([^=!]*)(?:=|(!))~`)
)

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

// String spells a selector so that ParseSelector cannot mistake it.
func (s Selector) String() string {
	conditions := make([]string, len(s))
	for i, c := range s {
		is, isNot, values := "=", "!=", slices.Clone(c.values)
		if len(values) > 1 {
			is, isNot = "=~", "!~"
			for j := range values {
				values[j] = regexp.QuoteMeta(values[j])
			}
		}
		if c.negated {
			is = isNot
		}
		conditions[i] = c.name + is + `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(strings.Join(values, "|")) + `"`
	}
	return strings.Join(conditions, ",")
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
