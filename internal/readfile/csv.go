package readfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// csvBlock is about how much of a file one core parses at a time.
	csvBlock = 4 << 20
	// The line of names must be within headLines lines and headBytes bytes of the start. A title may stand above it.
	headLines, headBytes = 50, 64 << 10
	// longestField is how far a block is extended to the end of a quoted field that spans lines.
	longestField = 64 << 10
)

// A csvTable is a table whose rows are lines of text.
type csvTable struct {
	*table
	separator rune
	columns   []string
}

func (j *job) readCSV(path string, file io.Reader) error {
	in := bufio.NewReaderSize(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), headBytes)
	t, linesBefore, err := j.readHead(path, in)
	if err != nil {
		return err
	}
	j.report.noteUnused(t.unused)
	parsing, failed := errgroup.WithContext(j.ctx)
	parsing.SetLimit(runtime.GOMAXPROCS(0))
	for failed.Err() == nil {
		block, err := readBlock(in)
		if err != nil || len(block) == 0 {
			return errors.Join(err, parsing.Wait())
		}
		before, lines := linesBefore, bytes.Count(block, []byte("\n"))
		linesBefore += int64(lines)
		parsing.Go(func() error { return t.parse(j.newParser(t.table, lines+1), block, before) })
	}
	if err := parsing.Wait(); err != nil {
		return err
	}
	return j.ctx.Err()
}

// readHead reads up to the line of column names: the first line that names the most fields of a reading, with any of the usual separators.
func (j *job) readHead(path string, in *bufio.Reader) (best csvTable, lines int64, problem error) {
	head, err := in.Peek(headBytes)
	if err != nil && err != io.EOF {
		return best, 0, damaged(err)
	}
	if !bytes.Contains(head, []byte("\n")) && bytes.Count(head, []byte("\r")) > 1 {
		return best, 0, errors.New("its lines end in a carriage return alone: save it as CSV for Windows or Unix")
	}
	problem = errors.New("it is empty, where CSV begins with a line of column names")
	var number int64
	var end, bestEnd int
	for line := range bytes.Lines(head) {
		number, end = number+1, end+len(line)
		if number > headLines || problem == nil {
			break
		}
		for _, separator := range ",;\t|" {
			columns := splitLine(line, separator)
			for i := range columns {
				columns[i] = strings.TrimSpace(columns[i])
			}
			columns = withoutEmptyEnd(columns, 0)
			if len(columns) == 0 {
				continue
			}
			t, err := j.format.newTable(path, columns)
			if best.table == nil || t.found() > best.found() || t.found() == best.found() && number == lines && len(columns) > len(best.columns) {
				best, lines, bestEnd, problem = csvTable{t, separator, columns}, number, end, err
			}
		}
	}
	if problem != nil && len(head) > 0 && (bytes.IndexByte(head, 0) >= 0 || head[0] == '{' || head[0] == '[') {
		problem = errors.New("it is neither Parquet nor CSV, which may be compressed with gzip or zstd")
	}
	in.Discard(bestEnd)
	return best, lines, problem
}

func damaged(err error) error { return fmt.Errorf("it is damaged or cut short: %w", err) }

// readBlock returns whole rows, and nothing at the file's end.
func readBlock(in *bufio.Reader) ([]byte, error) {
	var block bytes.Buffer
	_, err := in.Peek(headBytes)
	if err == nil {
		block.Grow(csvBlock + headBytes) // a small file needs no such room
	}
	if err == nil || err == io.EOF {
		_, err = io.CopyN(&block, in, csvBlock)
	}
	for quotes := bytes.Count(block.Bytes(), []byte(`"`)); err == nil; {
		var line []byte
		line, err = in.ReadBytes('\n')
		block.Write(line)
		quotes += bytes.Count(line, []byte(`"`))
		if quotes%2 == 0 || block.Len() > csvBlock+longestField {
			break
		}
	}
	if err != nil && err != io.EOF {
		return nil, damaged(err)
	}
	return block.Bytes(), nil
}

func newCSVReader(text []byte, separator rune) *csv.Reader {
	in := csv.NewReader(bytes.NewReader(text))
	in.Comma, in.FieldsPerRecord, in.ReuseRecord, in.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return in
}

// splitLine takes a quote that is out of place for text.
func splitLine(line []byte, separator rune) []string {
	in := newCSVReader(bytes.TrimRight(line, "\r\n"), separator)
	in.LazyQuotes = true
	record, _ := in.Read()
	return record
}

// withoutEmptyEnd drops the empty fields that a spreadsheet adds to a line, but never shortens the line below least fields.
func withoutEmptyEnd(record []string, least int) []string {
	for len(record) > least && strings.TrimSpace(record[len(record)-1]) == "" {
		record = record[:len(record)-1]
	}
	return record
}

func (t csvTable) parse(p *parser, block []byte, linesBefore int64) error {
	var start, end, base int // of the current row, and of the reader's input
	p.quote = func() Quote {
		text := bytes.TrimLeft(block[start:end], "\r\n")
		line := linesBefore + 1 + int64(bytes.Count(block[:end-len(text)], []byte("\n")))
		return Quote{File: t.path, Line: line, Text: shown(string(bytes.TrimRight(text, "\r\n")), quoteBytes)}
	}
	for in := newCSVReader(block, t.separator); ; {
		record, err := in.Read()
		if err == io.EOF {
			return p.flush()
		}
		start, end = end, base+int(in.InputOffset())
		if err != nil {
			// A stray quote must not take later lines with it.
			rest := bytes.TrimLeft(block[start:], "\r\n")
			line, _, _ := bytes.Cut(rest, []byte("\n"))
			end = len(block) - len(rest) + len(line)
			record, in, base = splitLine(line, t.separator), newCSVReader(block[end:], t.separator), end
		}
		record = withoutEmptyEnd(record, len(t.columns))
		switch {
		case len(withoutEmptyEnd(record, 0)) == 0:
		case slices.Contains(record, t.names[latField]) && slices.Contains(record, t.names[lonField]): // files that were joined repeat their names
			if !slices.EqualFunc(record, t.columns, func(again, name string) bool { return strings.Trim(again, " \ufeff\"") == name }) {
				return fmt.Errorf("line %d has other names of columns than the first, as if two kinds of file had been joined: give them one by one", p.quote().Line)
			}
		case len(record) != len(t.columns):
			p.malformed("the line has more or fewer fields than there are columns")
		default:
			for which, at := range t.at {
				if at >= 0 {
					p.cells[which] = cell{kind: text, text: record[at]}
				}
			}
			p.parse()
		}
	}
}
