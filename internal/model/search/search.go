// Package search finds names as people type them: by parts of words in any order, whatever their case and accents.
package search

import (
	"strings"
	"unicode"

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
