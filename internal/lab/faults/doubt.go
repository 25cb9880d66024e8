//go:build linux

package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
)

// awaitSettledSeconds waits until no group has seconds in doubt, but for those that an earlier fault has lost for good.
func (s *injection) awaitSettledSeconds() {
	s.require(s.await(s.ctx, func(ctx context.Context) error {
		status, err := s.status(ctx)
		if err != nil {
			return err
		}
		return checkNoNewDoubt(s.before.Groups, status.Groups)
	}))
}

// checkNoNewDoubt returns an error if a group reports seconds in doubt, or any other trouble, that it did not report before.
func checkNoNewDoubt(before, now []api.GroupStatus) error {
	old := map[int32][]string{}
	for _, g := range before {
		old[g.Group] = sentences(g.Repair)
	}
	for _, g := range now {
		for _, sentence := range sentences(g.Repair) {
			if !slices.ContainsFunc(old[g.Group], func(earlier string) bool { return excuses(earlier, sentence) }) {
				return fmt.Errorf("group %d: %s", g.Group, sentence)
			}
		}
	}
	return nil
}

func sentences(text string) []string {
	if text == "" {
		return nil
	}
	return strings.Split(strings.TrimSuffix(text, "."), ". ")
}

// excuses reports whether a sentence tells of no more than an earlier one. What seconds in doubt wait for may change.
func excuses(earlier, sentence string) bool {
	was, wasDoubt := doubtIn(earlier)
	is, isDoubt := doubtIn(sentence)
	return sentence == earlier || wasDoubt && isDoubt && is.end == was.end && is.seconds <= was.seconds
}

// A doubt is the last seconds of an epoch, as the status tells of them.
type doubt struct {
	seconds int
	end     string // a time of day
}

func doubtIn(sentence string) (d doubt, found bool) {
	_, err := fmt.Sscanf(sentence, "Up to %d s before %s UTC", &d.seconds, &d.end)
	return d, err == nil
}
