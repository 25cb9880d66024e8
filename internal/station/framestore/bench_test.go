package framestore

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// inlineEnv is an Env that does background work on the spot, and notes how far the last reply went.
type inlineEnv struct {
	node.Env
	through reading.Second
}

func (*inlineEnv) Queued(string) int                           { return 0 }
func (*inlineEnv) Background(work func(), then func(node.Now)) { work(); then(node.Now{}) }

func (e *inlineEnv) Send(_ string, m wire.Message) bool {
	e.through = m.(*wire.FetchReply).Through
	return true
}

// BenchmarkAnHourOfAMeanStation has three groups of 5,000 readings a second, on a real disk whose cache is warm.
func BenchmarkAnHourOfAMeanStation(b *testing.B) {
	const hour = 3600
	folder, _ := disk.OS(b.TempDir())
	env, v := new(inlineEnv), &view.View{City: &city.City{Schedule: schedule.New(500, 60, hour)}}
	a, _ := Open(Frames, folder, env, 0, v)
	for second := range reading.Second(hour) {
		now := node.Now{Mono: time.Duration(second) * time.Second}
		for group := range city.StationID(3) {
			a.Add(now, frameOf(group, first+second, 1, 500))
		}
		a.write(now)
	}
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			Open(Frames, folder, env, 0, v)
		}
	})
	for name, cells := range map[string][]grid.CellRange{"fetch a minute": nil, "fetch a tenth of its cells": {{First: 4, Last: 4}}} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				from := first + reading.Second(i%59*60)
				for env.through = from - 1; env.through < from+59; a.serve(node.Now{}) {
					a.Receive(node.Now{}, merger, &wire.FetchRequest{From: env.through + 1, To: from + 59, Cells: cells})
				}
			}
		})
	}
}
