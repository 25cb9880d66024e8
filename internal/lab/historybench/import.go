package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
)

type row struct {
	Vehicle int64   `parquet:"vehicle"`
	TimeMS  int64   `parquet:"t_ms"`
	Lon     float64 `parquet:"lon"`
	Lat     float64 `parquet:"lat"`
	Speed   float64 `parquet:"speed_mps,dict"`
	Heading int32   `parquet:"heading_deg,dict"`
}

func fileMS() int64 { return int64(min(*days, 7)) * dayMS }

func filePath() string { return filepath.Join(*dir, "readings.parquet") }

// makeFile keeps each reading away from the junctions, so that just one query counts it.
func makeFile() {
	const vehicles, groupRows = 50_000, 122_880
	var lines [][3][2]float64 // each as often as it is busy
	for stretch := range *streets / 2 {
		lines = append(lines, slices.Repeat([][3][2]float64{lineOf(stretch)}, busyness[stretch%len(busyness)]/5)...)
	}
	file, random, from := must(os.Create(filePath())), rand.New(rand.NewPCG(*seed, 1)), endMS()-fileMS()
	w := parquet.NewGenericWriter[row](file, parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(groupRows))
	var rows []row
	for i := range *readings {
		line, half, along := &lines[random.IntN(len(lines))], random.IntN(2), 0.35+0.6*random.Float64()
		dx, dy := line[1][0]-line[2*half][0], line[1][1]-line[2*half][1]
		p, heading := degrees(line[2*half][0]+along*dx, line[2*half][1]+along*dy), math.Atan2(dx, dy)*180/math.Pi+360+180*float64(random.IntN(2))
		rows = append(rows, row{int64(i % vehicles), from + int64(i)*fileMS()/int64(*readings), p[0], p[1], float64(drawSpeed(random)) / 100, int32(heading) % 360})
		if len(rows) == groupRows || i == *readings-1 {
			must(w.Write(rows))
			rows = rows[:0]
		}
	}
	must(0, w.Close())
	must(0, file.Close())
}

func importFile() {
	must(0, os.RemoveAll(filepath.Join(*dir, "imported")))
	r := start("imported")
	defer r.stop()
	took, counted := r.run("history", "import", filePath()), 0
	for _, a := range must(r.History(ctx, api.HistoryRequest{FromMS: endMS() - fileMS(), ToMS: endMS()})) {
		expect(a.Status == api.OK && a.Observed == 1, "%+v", a)
		counted += int(a.Count)
	}
	expect(counted == *readings, "the history has %d readings", counted)
	fmt.Printf("the history has all %d readings; %s\n", counted, took)
}
