package ingest

import (
	"fmt"
	"slices"
	"testing"
)

func FuzzPlainJSONIsReadAsTheGeneralDecoderReadsIt(f *testing.F) {
	for _, seed := range []string{goodJSON, body(goodJSON, goodJSON), with("13.88", `-0.1e+2, "heading_deg": -1, "class": null, "x": true`), with("13.88", "01"), `{"a":1,"readings":2}`} {
		f.Add([]byte(seed), true)
		f.Add([]byte(seed), false)
	}
	f.Fuzz(func(t *testing.T, b []byte, isMessage bool) {
		plain, general := &decoder{body: b, isMessage: isMessage}, &decoder{body: b, isMessage: isMessage}
		if err := general.general(); plain.plain() && (err != nil || fmt.Sprint(plain.sent) != fmt.Sprint(general.sent)) {
			t.Errorf("got %v, want %v, %v", plain.sent, general.sent, err)
		}
	})
}

func BenchmarkDecodingAReading(b *testing.B) {
	d := &decoder{body: []byte(body(slices.Repeat([]string{goodJSON}, 1000)...))}
	for name, decode := range map[string]func() bool{"plain": d.plain, "general": func() bool { return d.general() == nil }} {
		b.Run(name, func(b *testing.B) {
			for i := 0; i < b.N; i += 1000 {
				d.sent.readings = d.sent.readings[:0]
				if !decode() {
					b.Fatal("it was not decoded")
				}
			}
		})
	}
}
