package readfile

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// A Report says what was not taken just as it was written.
type Report struct {
	Rows          int      `json:"rows"`
	LeftOut       []Reason `json:"left_out,omitempty"`
	Assumed       []Reason `json:"assumed,omitempty"`
	UnusedColumns []string `json:"unused_columns,omitempty"`
}

// A Reason is why some rows were left out, or what was assumed in them.
type Reason struct {
	Column  string `json:"column,omitempty"`
	Problem string `json:"problem"`
	Rows    int    `json:"rows"`
	First   *Quote `json:"first,omitempty"`
}

// A Quote is one row of a file.
type Quote struct {
	File string `json:"file"`
	Line int64  `json:"line,omitempty"` // in CSV
	Row  int64  `json:"row,omitempty"`  // in Parquet, from 1
	Text string `json:"text"`
}

func (r *Reason) String() string { return strings.TrimSpace(r.Column + " " + r.Problem) }

func (q *Quote) String() string {
	if q.Row > 0 {
		return fmt.Sprintf("%s, row %d: %s", q.File, q.Row, q.Text)
	}
	return fmt.Sprintf("%s, line %d: %s", q.File, q.Line, q.Text)
}

// RowsLeftOut adds up all the reasons.
func (r *Report) RowsLeftOut() (n int) {
	for _, reason := range r.LeftOut {
		n += reason.Rows
	}
	return n
}

// Describe writes the report for people.
func (r *Report) Describe(w io.Writer) {
	list := func(reasons []Reason) {
		for _, reason := range reasons {
			fmt.Fprintf(w, "%10d  %s\n", reason.Rows, &reason)
			if reason.First != nil {
				fmt.Fprintf(w, "%10s  %s\n", "", reason.First)
			}
		}
	}
	fmt.Fprintf(w, "Read %d rows, and left out %d.\n", r.Rows, r.RowsLeftOut())
	list(r.LeftOut)
	if len(r.Assumed) > 0 {
		fmt.Fprintln(w, "In some rows a value was assumed.")
		list(r.Assumed)
	}
	if len(r.UnusedColumns) > 0 {
		fmt.Fprintf(w, "These columns were not used (see --columns): %s\n", listed(r.UnusedColumns))
	}
}

// shown makes a file's text fit for a terminal.
func shown(text string, most int) string {
	if len(text) > most {
		text = text[:most] + "..."
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) {
			return ' '
		} else if !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// quoteBytes is about how much of a row is quoted.
const quoteBytes = 300

// reasons are few, so they are searched in turn.
type reasons []Reason

func (rs *reasons) of(column, problem string) *Reason {
	i := slices.IndexFunc(*rs, func(r Reason) bool { return r.Problem == problem && r.Column == column })
	if i < 0 {
		i, *rs = len(*rs), append(*rs, Reason{Column: column, Problem: problem})
	}
	return &(*rs)[i]
}

func (rs *reasons) add(column, problem string, quote func() Quote) {
	r := rs.of(column, problem)
	r.Rows++
	if r.First == nil {
		r.First = new(quote())
	}
}

func (rs *reasons) merge(others reasons) {
	for _, other := range others {
		r := rs.of(other.Column, other.Problem)
		r.Rows += other.Rows
		if r.First == nil || inOrder(other, *r) < 0 {
			r.First = other.First
		}
	}
}

func inOrder(a, b Reason) int {
	return cmp.Or(cmp.Compare(a.First.File, b.First.File), cmp.Compare(a.First.Line, b.First.Line), cmp.Compare(a.First.Row, b.First.Row), cmp.Compare(a.Problem, b.Problem))
}

type counts struct {
	rows             int
	leftOut, assumed reasons
}

// A reporter adds up the counts of all parsers. It is safe for concurrent use.
type reporter struct {
	mu     sync.Mutex
	total  counts
	unused []string
}

func (r *reporter) add(c *counts) (rows int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.total.rows += c.rows
	r.total.leftOut.merge(c.leftOut)
	r.total.assumed.merge(c.assumed)
	return r.total.rows
}

func (r *reporter) noteUnused(columns []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unused = slices.Compact(slices.Sorted(slices.Values(append(r.unused, columns...))))
}

func (r *reporter) finish() Report {
	slices.SortFunc(r.total.leftOut, inOrder)
	slices.SortFunc(r.total.assumed, inOrder)
	return Report{r.total.rows, r.total.leftOut, r.total.assumed, r.unused}
}
