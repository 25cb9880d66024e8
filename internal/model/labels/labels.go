// Package labels has the labels of queries, and the selectors that choose queries by them.
package labels

import (
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
	"unique"
)

// The limits of one query's labels. The lengths are in characters.
const (
	MaxLabels      = 16
	MaxNameLength  = 63
	MaxValueLength = 100
)

var namePattern = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]*$`)

// IsName reports whether Prometheus allows a label's name.
func IsName(name string) bool { return namePattern.MatchString(name) }

// Check says what is wrong with a query's labels, if anything.
func Check(labels map[string]string) error {
	if len(labels) > MaxLabels {
		return fmt.Errorf("there are %d, and a query may have %d", len(labels), MaxLabels)
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if len(name) > MaxNameLength || !IsName(name) {
			return fmt.Errorf("%.80q is not a label's name: that is up to %d of a-z, A-Z, 0-9 and _, and begins with no digit", name, MaxNameLength)
		}
		if value := labels[name]; utf8.RuneCountInString(value) > MaxValueLength || strings.ContainsFunc(value, unicode.IsControl) {
			return fmt.Errorf("the value of %s must be at most %d characters, with no control characters", name, MaxValueLength)
		}
	}
	return nil
}

// Merge returns labels with the labels of anew set over them. As in Prometheus, an empty value is the same as no label, so such labels are left out.
func Merge(labels, anew map[string]string) map[string]string {
	merged := make(map[string]string, len(labels)+len(anew))
	maps.Copy(merged, labels)
	maps.Copy(merged, anew)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
	return merged
}

// A Set is one query's labels, in one word: equal sets share their text. The zero Set is empty.
type Set struct {
	text unique.Handle[string] // names and values in turn, each ended by a NUL, in order of name
}

// SetOf returns the Set of labels that have passed Check.
func SetOf(labels map[string]string) Set {
	if len(labels) == 0 {
		return Set{}
	}
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		text = append(append(append(append(text, name...), 0), labels[name]...), 0)
	}
	return Set{unique.Make(string(text))}
}

// MarshalText returns the Set as it is saved.
func (s Set) MarshalText() ([]byte, error) {
	if s == (Set{}) {
		return nil, nil
	}
	return []byte(s.text.Value()), nil
}

// UnmarshalText reads what MarshalText returns.
func (s *Set) UnmarshalText(text []byte) error {
	*s = Set{}
	if len(text) > 0 {
		s.text = unique.Make(string(text))
	}
	return nil
}

// All yields the names and values, in order of name.
func (s Set) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		if s == (Set{}) {
			return
		}
		for rest := s.text.Value(); rest != ""; {
			var name, value string
			name, rest, _ = strings.Cut(rest, "\x00")
			value, rest, _ = strings.Cut(rest, "\x00")
			if !yield(name, value) {
				return
			}
		}
	}
}

// Get returns a label's value, which is empty if there is none.
func (s Set) Get(name string) string {
	for other, value := range s.All() {
		if other == name {
			return value
		}
	}
	return ""
}
