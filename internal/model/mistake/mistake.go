// Package mistake guesses what was meant by wrong input, so that an error message can suggest it.
package mistake

import (
	"fmt"
	"strings"
)

// Name returns advice on a name that is not among the known ones: the likeliest of them, or else the whole list.
func Name(name string, known []string) string {
	if len(known) == 0 {
		return "there are none here"
	}
	name = strings.ToLower(fmt.Sprintf("%.64s", name))
	best, least := "", 0
	for _, k := range known {
		d := editDistance(name, k)
		abbreviated := min(len(name), len(k)) >= 3 && (strings.HasPrefix(k, name) || strings.HasPrefix(name, k))
		if (abbreviated || d <= (len(k)+1)/3) && (best == "" || d < least) {
			best, least = k, d
		}
	}
	if best == "" {
		return "the known ones are " + strings.Join(known, ", ")
	}
	return fmt.Sprintf("did you mean %q?", best)
}

// editDistance is the Levenshtein distance, in bytes.
func editDistance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			replaced := diagonal
			if a[i] != b[j] {
				replaced++
			}
			diagonal = row[j+1]
			row[j+1] = min(replaced, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}

// TimeUnit returns advice on a number of Unix milliseconds that would be a time from 2001 to 2096 in
// another unit. For any other number it returns "", so 0 and 1 still serve as "from the beginning".
func TimeUnit(ms int64) string {
	const earliest, latest = 1_000_000_000, 4_000_000_000 // in seconds
	for _, unit := range []struct {
		name      string
		perSecond int64
	}{{"seconds", 1}, {"microseconds", 1e6}, {"nanoseconds", 1e9}} {
		if s := ms / unit.perSecond; earliest <= s && s < latest {
			return fmt.Sprintf("%d looks like a time in %s; in milliseconds that second is %d", ms, unit.name, s*1000)
		}
	}
	return ""
}
