package machine

import "testing"

func TestOnlyWhatTwoProcessesCannotShareProvesThatOneHasEnded(t *testing.T) {
	first := ID{Hardware: 1, Boot: 2, Socket: 3, Lock: 4}
	for name, c := range map[string]struct {
		earlier, later ID
		want           bool
	}{
		"restarted":                      {first, first, true},
		"restarted on another port":      {first, ID{1, 2, 5, 4}, true},
		"restarted on another folder":    {first, ID{1, 2, 3, 5}, true},
		"started beside it":              {first, ID{1, 2, 5, 6}, false},
		"rebooted":                       {first, ID{1, 5, 6, 7}, true},
		"copied to another machine":      {first, ID{5, 6, 7, 8}, false},
		"rebooted without a hardware id": {ID{0, 2, 3, 4}, ID{0, 5, 6, 7}, false},
		"the boot is not known":          {first, ID{Hardware: 1}, false},
		"nothing is known":               {ID{}, ID{}, false},
	} {
		if got := c.later.ProvesEnded(c.earlier); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
