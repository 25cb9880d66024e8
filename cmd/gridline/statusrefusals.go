package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/schedule"
)

// listRefusals says which readings the stations have lately turned away, and what mends that.
func listRefusals(w io.Writer, s *api.Status) {
	r := s.Refusals
	refused := r.Late + r.Misdated + r.Invalid
	if refused == 0 {
		return
	}
	fmt.Fprintf(w, "\nIn the last minute or two, %d of %d readings were refused. No answer counts them.\n", refused, max(refused, r.Received))
	if r.Late > 0 {
		fmt.Fprintf(w, "%d came late%s\n", r.Late, lateRemedy(s))
	}
	if r.Misdated > 0 {
		fmt.Fprintf(w, "%d are stamped in the future, or too long ago for any late_s. Check the senders' clocks, and that times are Unix milliseconds.\n", r.Misdated)
	}
	if r.Invalid > 0 {
		fmt.Fprintf(w, "%d are invalid, or lie outside the city. The replies to their senders say why.\n", r.Invalid)
	}
}

func lateRemedy(s *api.Status) string {
	var longest time.Duration
	for _, g := range s.Graces {
		longest = max(longest, time.Duration(g.GraceMS)*time.Millisecond)
	}
	if advice := lateAdvice(schedule.Lateness{LateAgeMS: s.Refusals.LateAgeMS}, longest); advice != "" {
		return advice
	}
	return ". late_s now covers readings of that age."
}

func printLate(w io.Writer, s *api.Status) {
	if len(s.Graces) == 0 {
		return
	}
	last := s.Graces[len(s.Graces)-1]
	fmt.Fprintf(w, "Readings may be %v late.", graceSpan(cmp.Or(1000*s.LateS, last.GraceMS)))
	if last.FromMS == 0 {
		fmt.Fprint(w, " That waits until every group runs and has heard of it.")
	} else if last.FromMS > s.TimeMS {
		fmt.Fprintf(w, " That begins in %d s.", (last.FromMS-s.TimeMS+999)/1000)
	}
}
