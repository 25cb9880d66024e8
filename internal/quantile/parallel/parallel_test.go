package parallel

import (
	"slices"
	"testing"
	"time"
)

func TestInOrderFollowsEachCallInOrderHoweverTheyFinish(t *testing.T) {
	for _, c := range []struct{ workers, n int }{{1, 0}, {8, 0}, {1, 50}, {8, 1}, {8, 500}} {
		squares, got, want := make([]int, c.n), []int{}, []int{}
		InOrder(c.workers, c.n, func(i int) {
			if i%50 == 1 {
				time.Sleep(time.Millisecond)
			}
			squares[i] += i * i
		}, func(i int) { got = append(got, squares[i]) })
		for i := range c.n {
			want = append(want, i*i)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
