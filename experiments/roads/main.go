// Roads measures the matcher of internal/roads, and the rules that lost to it, on the tracks that truth.py makes.
//
//	roads right FOLDER FEEDS                      the matcher, with a reading each second
//	roads left FOLDER FEEDS                       the same in a mirror, where traffic keeps left
//	roads lawful FOLDER FEEDS                     the same without the side streets' speeders
//	roads variants FOLDER FEEDS BASE CHANGES...   rules in floating point, with a reading every 5 s
//	roads travel|blocked|alerts FOLDER FLEETS     travel times, the same around blockages, and bottlenecks, without a cluster
//	roads live OUT MOTORWAY TOWNS...              bottlenecks on a real cluster of the program $GRIDLINE, for 17 minutes
//	roads imported FOLDER FLEET                   travel times from such a cluster's history
//	roads nation OUT                              such a cluster with a million segments, to time requests on
//
// FLEETS is like 20/3-30,1/5-5: one vehicle in so many reports, every so many seconds.
// FEEDS is like 3/frozen,8/none: the error of positions in metres, and the headings. BASE and CHANGES are like cap=4,kind=0, as variant.go has them.
package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/roads"
)

func main() {
	if os.Args[1] == "nation" {
		serveNation(os.Args[2])
		return
	}
	if os.Args[1] == "live" {
		studyLive(os.Args[2], os.Args[3:])
		return
	}
	command, s := os.Args[1], loadScene(os.Args[2])
	if command == "travel" || command == "blocked" {
		s.studyTravel(command, os.Args[3])
		return
	}
	if command == "imported" {
		s.studyImported(os.Args[2]+"/cluster", fleetOf(os.Args[3]))
		return
	}
	if command == "alerts" {
		s.studyAlerts(strings.Split(os.Args[3], ","))
		return
	}
	if command == "left" {
		s.mirror()
	}
	if command == "lawful" {
		s.rows = slices.DeleteFunc(s.rows, func(r row) bool { return r.speeder != 0 })
	}
	for name := range strings.SplitSeq(os.Args[3], ",") {
		sigma, headings, _ := strings.Cut(name, "/")
		accuracy := must(strconv.ParseFloat(sigma, 64))
		if command != "variants" {
			j := newJudge(s, feed{accuracy, 1, headings})
			fmt.Println(s.name, command, name, j.verdict(j.match(roads.Options{AccuracyM: accuracy, LeftHand: command == "left"})))
			continue
		}
		j := newJudge(s, feed{accuracy, 5, headings})
		candidates := j.candidates(max(40, 3.5*accuracy))
		for _, changes := range os.Args[5:] {
			fmt.Printf("%s %s %-24s %s\n", s.name, name, changes, j.verdict(prototype.with(os.Args[4]).with(changes).match(j.reports, candidates, accuracy)))
		}
	}
}

// match runs the real matcher.
func (j *judge) match(o roads.Options) []outcome {
	features := j.scene.streets.Features
	n, places := must(roads.New(features, o)), map[string]int32{}
	for i, f := range features {
		places[f.ID] = int32(i)
	}
	numbers := make([]int32, n.Segments())
	for s := range numbers {
		id, backward := n.Street(roads.Segment(s))
		numbers[s] = 2 * places[id]
		if backward {
			numbers[s]++
		}
	}
	outcomes := make([]outcome, len(j.reports))
	for i, r := range j.reports {
		m := n.Match(r.at, r.speed, r.heading)
		outcomes[i] = outcome{-1, m.CloseCall()}
		if s, ok := m.Segment(); ok {
			outcomes[i].segment = numbers[s]
		}
	}
	return outcomes
}

// fleetOf reads 20/3-30: one vehicle in twenty, each of which reports every 3 to 30 s.
func fleetOf(name string) (f fleet) {
	must(fmt.Sscanf(name, "%d/%d-%d", &f.oneIn, &f.least, &f.most))
	return f
}

func (s *scene) studyTravel(command, fleets string) {
	n, all := s.network(), s.reports(feed{accuracyM, 1, "frozen"})
	routes := s.drivenRoutes(n)
	for name := range strings.SplitSeq(fleets, ",") {
		estimate := n.estimator(n.record(fleetOf(name).sample(all), false))
		if command == "blocked" {
			fmt.Println(s.name, name, s.judgeBlocked(n, routes, estimate))
			continue
		}
		for _, window := range []int32{300, 900} {
			fmt.Println(s.name, name, window, judgeTravel(routes, estimate, window))
		}
	}
}
