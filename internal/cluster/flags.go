package cluster

import (
	"slices"
	"strings"
)

// WithFlags adds flags to a command line, in place of any that it has of the same names. A node refuses a flag that comes twice.
func WithFlags(argv, further []string) []string {
	nameOf := func(word string) string { return strings.SplitN(word, "=", 2)[0] }
	var kept []string
	overridden := false
	for _, word := range argv {
		if strings.HasPrefix(word, "--") {
			overridden = slices.ContainsFunc(further, func(other string) bool { return nameOf(other) == nameOf(word) })
		}
		if !overridden {
			kept = append(kept, word)
		}
	}
	return append(kept, further...)
}
