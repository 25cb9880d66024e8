package view

import "encoding/json"

// A Duty is work that one gateway does for the whole cluster.
type Duty string

// AlertDuty is to raise, resolve and post all alerts.
const AlertDuty Duty = "alerts"

// CompactorDuty is to look after the store of history.
const CompactorDuty Duty = "compactor"

// Duties lists the duties for which the leading coordinator names a gateway.
var Duties = []Duty{AlertDuty, CompactorDuty}

// Key returns the key of the record that has the duty's Holder.
func (d Duty) Key() string { return "duty/" + string(d) }

// A Holder is the process that has a duty. It may have lost the duty without knowing, so each of its writes names the Term.
type Holder struct {
	Gateway string `json:"gateway"`
	Run     uint64 `json:"run"`  // as in Node
	Term    int64  `json:"term"` // the revision that named it; 0 if no gateway has had the duty
}

// Encode returns the holder's record.
func (h Holder) Encode() []byte {
	record, _ := json.Marshal(h)
	return record
}

// DecodeHolder reads a duty's record, which may be absent.
func DecodeHolder(record []byte) (h Holder) {
	_ = json.Unmarshal(record, &h)
	return h
}

// TermOf returns the term in which the present process of a gateway holds a duty, or 0 if it does not.
func (v *View) TermOf(d Duty, gateway string) int64 {
	if h := DecodeHolder(v.Records[d.Key()]); h.Gateway == gateway && h.Run == v.Nodes[gateway].Run {
		return h.Term
	}
	return 0
}
