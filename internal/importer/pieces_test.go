package importer

import "testing"

func TestPiecesStayAboutAsLongInTimeAsInQueries(t *testing.T) {
	p := piece{updates: make([]update, 288), to: 300}
	for p.rows() > 500 {
		a, b := p.halves()
		if a.rows()+b.rows() != p.rows() || a.rows() == 0 {
			t.Fatalf("%d rows became %d and %d", p.rows(), a.rows(), b.rows())
		}
		p = b
	}
	if bins, queries := len(p.updates), p.to-p.from; bins > 2*queries+1 || queries > 2*bins+1 {
		t.Errorf("a piece has %d bins of %d queries", bins, queries)
	}
}
