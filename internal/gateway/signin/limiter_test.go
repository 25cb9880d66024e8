package signin

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
)

// flood tries 1,000 steps from addresses of a pattern, and returns how many were allowed.
func flood(l *Limiter, pattern string) (allowed int) {
	for i := range 1000 {
		if l.Allow(fmt.Sprintf(pattern, i)) {
			allowed++
		}
	}
	return allowed
}

func TestAFloodLeavesRoomForOtherAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for flooder, other := range map[string]string{"192.0.2.1:%d": "192.0.2.2:1", "[2001:db8::%d]:1": "[2001:db8:1::1]:1"} {
			l := NewLimiter()
			for range 60 {
				time.Sleep(time.Second)
				flood(l, flooder)
			}
			if began, finished := l.Allow(other), l.Allow(other); !began || !finished {
				t.Errorf("%s keeps %s out", flooder, other)
			}
		}
	})
}

func TestAFloodFromManyAddressesIsBoundedInStepsAndMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, allowed := NewLimiter(), 0
		for second := range 60 {
			allowed += flood(l, fmt.Sprintf("[2001:db8:%d:%%d::]:1", second))
			time.Sleep(time.Second)
		}
		if allowed > 400+60*40 || len(l.parts) > 200 {
			t.Errorf("%d steps were allowed, and %d addresses are kept", allowed, len(l.parts))
		}
	})
}

func TestPeopleBehindTheSameProxyAsAFloodSignInOnceItHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := NewLimiter()
		flood(l, "192.0.2.1:%d")
		time.Sleep(time.Second)
		if !l.Allow("192.0.2.1:2000") {
			t.Error("a person is kept out")
		}
	})
}

func TestNoFloodUsesUpTheAllowanceOfAnAccountThatIsVouchedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, allowed := NewLimiter(), 0
		flood(l, "192.0.2.1:%d")
		flood(l, "[2001:db8:%d::]:1")
		for range 1000 {
			if l.AllowVouched("insider") {
				allowed++
			}
		}
		if allowed != 10 || !l.AllowVouched("ann") {
			t.Errorf("one account took %d steps, or another is kept out", allowed)
		}
	})
}

func TestAFloodLeavesRoomForPeopleBehindTheSameProxy(t *testing.T) {
	known.Bug(t, "a-flood-through-a-proxy-stops-sign-ins")
	synctest.Test(t, func(t *testing.T) {
		l := NewLimiter()
		flood(l, "192.0.2.1:%d")
		if !l.Allow("192.0.2.1:2000") {
			t.Error("a person is kept out")
		}
	})
}
