package export

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/resume"
)

// Progress is how far a recording had come, and so where a stream must start to carry it on.
type Progress struct {
	FirstEndMS int64            // of its earliest window; 0 if it has none
	LastEndMS  map[string]int64 // by query
	EmptyAt    time.Time        // when a file with no window was last written

	doubtful      doubtful
	completeBytes int64 // of the log, up to the end of its last complete row
}

// A doubtful answer is one of which the log may have only the first rows.
type doubtful struct {
	query string
	endMS int64
	rows  int
}

// rest cuts from some answers what the log has of the doubtful one, which is the first of its query to come.
func (d *doubtful) rest(answers []api.Answer) []api.Answer {
	if d.rows == 0 {
		return answers
	}
	i := slices.IndexFunc(answers, func(a api.Answer) bool { return a.Query == d.query })
	if i < 0 {
		return answers
	}
	answers = slices.Clone(answers)
	a, had := &answers[i], *d
	*d = doubtful{}
	if a.EndMS == had.endMS && len(a.Values)+len(a.Above) > had.rows {
		values := min(had.rows, len(a.Values))
		a.Values, a.Above = a.Values[values:], a.Above[had.rows-values:]
	} else if !resume.Trim(a, had.endMS) {
		return slices.Delete(answers, i, i+1)
	}
	return answers
}

// readProgress scans a log. A power cut may have left its last answer without some rows, or with a partial row. But its query
// may also have been changed to fewer percentiles. So its whole rows stay, and it is fetched again.
func readProgress(log *os.File) (Progress, error) {
	p := Progress{LastEndMS: map[string]int64{}}
	size, err := log.Seek(0, io.SeekEnd)
	if err == nil {
		p.completeBytes, err = endOfLastLine(log, size)
	}
	if err != nil {
		return p, err
	}
	type tail struct {
		doubtful // the query's last answer
		ok       bool
		expected int // rows, as in its ok answer before that
	}
	tails, last := map[string]*tail{}, new(tail)
	err = readCSV(io.NewSectionReader(log, 0, p.completeBytes), func(r *cells) error {
		query, end := r[queryAt].text, int64(r[endAt].number)
		if p.FirstEndMS == 0 || end < p.FirstEndMS {
			p.FirstEndMS = end
		}
		if last = tails[query]; last == nil {
			last = &tail{doubtful: doubtful{query: strings.Clone(query)}}
			tails[last.query] = last
		}
		if end != last.endMS {
			if last.ok {
				last.expected = last.rows
			}
			last.endMS, last.rows, p.LastEndMS[last.query] = end, 0, end
		}
		if last.ok = r[statusAt].text == api.OK; last.ok {
			last.rows++
		}
		return nil
	})
	if last.ok && (last.rows < last.expected || p.completeBytes < size) {
		p.doubtful = last.doubtful
		p.LastEndMS[last.query] -= 1000
	}
	return p, err
}

// endOfLastLine returns the offset after a file's last newline, or 0.
func endOfLastLine(file io.ReaderAt, size int64) (int64, error) {
	block := make([]byte, 4096)
	for end := size; end > 0; {
		start := max(0, end-int64(len(block)))
		if _, err := file.ReadAt(block[:end-start], start); err != nil {
			return 0, err
		}
		if i := bytes.LastIndexByte(block[:end-start], '\n'); i >= 0 {
			return start + int64(i) + 1, nil
		}
		end = start
	}
	return 0, nil
}
