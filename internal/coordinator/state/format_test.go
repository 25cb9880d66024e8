package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
)

// Package formats keeps a specimen of every field. These are of the keys, and of the revision before each value.
func TestRowsOfThisFormatStayReadableAndOthersAreRefused(t *testing.T) {
	rows := []etcd.Row{
		{Key: "group/12", Value: []byte("\x05\xa1\x65First\x03")},
		{Key: "query/gone", Value: []byte("\x06")},
		{Key: "query/harbor", Value: []byte("\x81\x01\xa2\x62ID\x66harbor\x63Key\x07")},
		{Key: "head", Value: []byte("\x81\x01\xa2\x66Format\x02\x67LastKey\x07")},
	}
	s, err := Load(rows)
	if err != nil || s.View.Revision != 129 || s.head.LastKey != 7 || s.View.Groups[12].First != 3 || s.Queries.Len() != 1 || s.Queries.Get("harbor").Key != 7 {
		t.Fatalf("%+v, %v", s, err)
	}
	rows[0].Value = []byte("\x05something else")
	for _, other := range []byte{7, 9} {
		rows[3].Value = append([]byte("\x81\x01\xa1\x66Format"), other)
		if _, err := Load(rows); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format ", other)) {
			t.Errorf("format %d: got %v", other, err)
		}
	}
}

func TestTheRowsOfANewerClusterVersionAreRefusedByName(t *testing.T) {
	newer := version.Program.Newest + 1
	for _, rows := range [][]etcd.Row{
		{encodeRow(headKey, 2, head{Format: format}), encodeRow(rowKey(ClusterTopic, ""), 2, view.Cluster{Version: newer})},
		{encodeRow(headKey, 3, head{Format: format, Version: newer}), {Key: rowKey(ClusterTopic, ""), Value: []byte("\x03another form")}},
	} {
		if _, err := Load(rows); err == nil || !strings.Contains(err.Error(), "run the newer program") {
			t.Errorf("got %v", err)
		}
	}
}
