package state

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/epoch"
)

// Progress is the rows that change every few seconds. They are no part of the view, so they have no revision, and no node is sent them.
type Progress struct {
	Ceilings epoch.Ceilings
	Records  map[int][]Record // the records of the epochs that are not closed, by the number of the stored row that has them
}

// A Record is how far an epoch is known to have got.
type Record struct {
	_     struct{} `cbor:",toarray"`
	Epoch epoch.ID
	Link  epoch.Link
}

const (
	ceilingsKey   = "ceilings"
	recordsPrefix = "sealed/"
)

// load takes a stored row, and reports whether the row belongs to Progress.
func (p *Progress) load(key string, value []byte) (taken bool, _ error) {
	if key == ceilingsKey {
		return true, decoding.Unmarshal(value, &p.Ceilings)
	}
	shard, taken := strings.CutPrefix(key, recordsPrefix)
	if !taken {
		return false, nil
	}
	var records []Record
	err := decoding.Unmarshal(value, &records)
	p.apply(Progress{Records: map[int][]Record{int(ParseKey[int64](shard)): records}})
	return true, err
}

// Rows returns what the store must write for a batch's progress. They go before its other rows, which may quote the ceilings.
func (p *Progress) Rows() (rows []etcd.Row) {
	if p.Ceilings != (epoch.Ceilings{}) {
		rows = append(rows, encodeRow(ceilingsKey, 0, p.Ceilings))
	}
	for _, shard := range slices.Sorted(maps.Keys(p.Records)) {
		rows = append(rows, encodeRow(recordsPrefix+strconv.Itoa(shard), 0, p.Records[shard]))
	}
	return rows
}

// Empty reports whether a batch's progress has nothing to write.
func (p *Progress) Empty() bool { return p.Ceilings == epoch.Ceilings{} && len(p.Records) == 0 }

// ApplyProgress takes the progress of a batch that has been committed.
func (s *State) ApplyProgress(b *Batch) { s.Progress.apply(b.Progress) }

func (p *Progress) apply(changes Progress) {
	if changes.Ceilings != (epoch.Ceilings{}) {
		p.Ceilings = changes.Ceilings
	}
	if p.Records == nil {
		p.Records = map[int][]Record{}
	}
	maps.Copy(p.Records, changes.Records)
}
