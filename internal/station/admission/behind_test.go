package admission

import (
	"testing"
	"time"
)

func TestAStationThatStartsOverloadedCatchesUpAndStaysSo(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{13_000, 20_000, 40_000} {
		s := &server{capacity: 10_000}
		_, longest := s.offer(rate, 40)
		if taken, wait := s.offer(rate, 300); taken < 0.85*s.capacity || wait > 500*time.Millisecond {
			t.Errorf("of %v a second it took %.0f, and work waited %v, at first %v", rate, taken, wait, longest)
		}
	}
}

func TestALightRouterOnFullCoresShedsItsUsualLoadOnlyWhileAWriterAsks(t *testing.T) {
	t.Parallel()
	const rate, delay = 7000, 50 * time.Millisecond
	s := &server{Controller: Controller{Light: true}, capacity: 10_000}
	s.offer(rate, 15)
	if shed := s.crowd(rate, 10, delay); shed > 0 {
		t.Errorf("it sheds %.2f before it is asked", shed.Fraction())
	}
	s.NoteAsked()
	if shed := s.crowd(rate, 5, delay); shed.Fraction() < 0.4 {
		t.Errorf("it sheds only %.2f", shed.Fraction())
	}
	s.crowd(rate, 20, delay)
	if shed := s.crowd(rate, 10, delay); shed > 0 {
		t.Errorf("it still sheds %.2f for another program", shed.Fraction())
	}
}

func TestAWriterAsksForItsShareOfTheCoresAtOnce(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 1e6}
	s.offer(10*readingsPerWeight, 2)
	if s.Weight() < 10 {
		t.Errorf("its weight is %.1f", s.Weight())
	}
}
