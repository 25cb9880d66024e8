// Package search finds names as people type them: by parts of words in any order, whatever their case and accents.
package search

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Fold puts text in lower case and removes its accents.
func Fold(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFD.String(text))
}

// Terms are the words that a person searches for.
type Terms []string

// Parse splits what was typed into terms.
func Parse(typed string) Terms { return strings.Fields(Fold(typed)) }

// Match reports whether a text that has been through Fold contains every term.
func (t Terms) Match(folded string) bool {
	for _, term := range t {
		if !strings.Contains(folded, term) {
			return false
		}
	}
	return true
}

// BeginWords reports whether every term begins a word of a text that has been through Fold. A number must be whole: "1" begins "1st",
// but neither "21st" nor "12th".
func (t Terms) BeginWords(folded string) bool {
	for _, term := range t {
		if !beginsWord(term, folded) {
			return false
		}
	}
	return true
}

func beginsWord(term, folded string) bool {
	last, _ := utf8.DecodeLastRuneInString(term)
	for at := 0; ; at++ {
		i := strings.Index(folded[at:], term)
		if i < 0 {
			return false
		}
		at += i
		before, _ := utf8.DecodeLastRuneInString(folded[:at])
		after, _ := utf8.DecodeRuneInString(folded[at+len(term):])
		if partsWords(before) && !(unicode.IsDigit(last) && unicode.IsDigit(after)) {
			return true
		}
	}
}

// A Prefix is what a person has typed, taken as the start of a name. Punctuation only parts words.
type Prefix []string

// ParsePrefix splits what was typed into the words of a prefix.
func ParsePrefix(typed string) Prefix { return strings.FieldsFunc(Fold(typed), partsWords) }

func partsWords(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) }

// Begins reports whether a name that has been through Fold begins with the prefix.
// Its last word may be cut short, unless that ends in a digit: "bus 1" does not begin "Bus 12".
func (p Prefix) Begins(folded string) bool {
	if len(p) == 0 {
		return false
	}
	for word := range strings.FieldsFuncSeq(folded, partsWords) {
		if last := p[0][len(p[0])-1]; len(p) == 1 && (last < '0' || last > '9') {
			return strings.HasPrefix(word, p[0])
		}
		if word != p[0] {
			return false
		}
		p = p[1:]
		if len(p) == 0 {
			return true
		}
	}
	return false
}
