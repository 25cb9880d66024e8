// Package reference makes the pages of docs/reference from the program's own descriptions of its API, commands and settings.
package reference

import (
	"fmt"
	"strings"
)

// A page is a Markdown document in the making.
type page struct{ strings.Builder }

func newPage(title, source string) *page {
	p := new(page)
	p.paragraph("<!-- Generated from " + source + ". To update: go test ./cmd/gridline -run References -update -->")
	p.heading(1, title)
	return p
}

func (p *page) heading(level int, text string) { p.paragraph(strings.Repeat("#", level) + " " + text) }

func (p *page) paragraph(text string) {
	if text != "" {
		p.WriteString(text + "\n\n")
	}
}

// table writes nothing if there are no rows.
func (p *page) table(header []string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	fmt.Fprintf(p, "| %s |\n|%s\n", strings.Join(header, " | "), strings.Repeat("---|", len(header)))
	for _, row := range rows {
		for _, cell := range row {
			fmt.Fprintf(p, "| %s ", strings.ReplaceAll(strings.Join(strings.Fields(cell), " "), "|", `\|`))
		}
		p.WriteString("|\n")
	}
	p.WriteString("\n")
}

func (p *page) text() string { return strings.TrimRight(p.String(), "\n") + "\n" }

func code(text string) string { return "`" + text + "`" }

// plain keeps Markdown from reading a description's signs as markup.
var plain = strings.NewReplacer("<", "&lt;", "*", `\*`, "$", `\$`).Replace
