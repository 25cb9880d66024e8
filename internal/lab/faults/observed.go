//go:build linux

package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// checkUnobserved asks about the seconds of an outage, once its groups are back. The answer must say that they were not observed.
func (s *injection) checkUnobserved(o *outage, endedMS int64) {
	seconds := int(endedMS-o.surelyFromMS) / 1000
	if len(o.groups) == 0 || seconds < 1 || !s.require(s.awaitRecovery(s.ctx)) {
		return
	}
	entireCity := s.standing[0]
	a, err := s.askWholeCity(s.ctx, o.surelyFromMS+int64(seconds)*1000, seconds)
	if err != nil {
		s.violation(Coverage, "the %d s in which groups %v were lost: %v", seconds, o.groups, err)
		return
	}
	surely, _, _ := o.lostFractions(entireCity)
	if a.Observed > 1-surely+rounding {
		s.violation(Coverage, "groups %v could save nothing for %d s, of which %.4f is observed, and at most %.4f should be", o.groups, seconds, a.Observed, 1-surely)
	}
	s.say("of the %d s without groups %v, %.4f is observed", seconds, o.groups, a.Observed)
}

// awaitObserved waits for a second in which the whole city was observed. Not every
// one is, even without faults, because the surge is more than its stations have room for.
func (r *run) awaitObserved(ctx context.Context) bool {
	from := time.Now()
	return r.await(ctx, func(context.Context) error {
		for _, h := range r.receivedSince(from) {
			if h.Query == r.standing[0].ID && complete(&h.Answer) && h.Observed == 1 {
				return nil
			}
		}
		return fmt.Errorf("no window of query %s is fully observed, though nothing is broken", r.standing[0].ID)
	})
}

// askWholeCity asks about a window of the past, which must be complete.
func (r *run) askWholeCity(ctx context.Context, endMS int64, seconds int) (a api.Answer, err error) {
	asked := r.standing[0].Asked
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err = r.retry(ctx, func(c *client.Client) (err error) {
		a, err = c.Ask(ctx, api.Question{Area: asked.Area, Quantiles: asked.Quantiles, WindowS: seconds, EndMS: endMS})
		return err
	})
	if err == nil && !complete(&a) {
		err = fmt.Errorf("are %s, missing %v %s", a.Status, a.Missing, a.Reason)
	}
	return a, err
}
