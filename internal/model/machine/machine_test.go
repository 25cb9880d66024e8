package machine

import "testing"

func TestOnlyWhatTwoProcessesCannotShareProvesThatOneHasEnded(t *testing.T) {
	at := func(hardware, boot, socket, lock uint64) ID {
		return ID{Hardware: hardware, Boot: boot, Socket: socket, Lock: lock}
	}
	first := at(1, 2, 3, 4)
	for name, c := range map[string]struct {
		earlier, later ID
		want           bool
	}{
		"restarted":                          {first, first, true},
		"restarted on another port":          {first, at(1, 2, 5, 4), true},
		"restarted on another folder":        {first, at(1, 2, 3, 5), true},
		"started beside it":                  {first, at(1, 2, 5, 6), false},
		"rebooted":                           {first, at(1, 5, 6, 7), true},
		"upgraded, rebooted and given an id": {first, ID{Hardware: 9, Default: 1, Boot: 5}, true},
		"only the clone is given an id":      {ID{Hardware: 1, Boot: 2, Processes: 3, PID: 4}, ID{Hardware: 9, Default: 1, Boot: 5}, false},
		"copied to a clone with another id":  {ID{Hardware: 8, Default: 1, Boot: 2}, ID{Hardware: 9, Default: 1, Boot: 5}, false},
		"copied to another machine":          {first, at(5, 6, 7, 8), false},
		"rebooted without a hardware id":     {at(0, 2, 3, 4), at(0, 5, 6, 7), false},
		"the boot is not known":              {first, ID{Hardware: 1}, false},
		"nothing is known":                   {ID{}, ID{}, false},
	} {
		if got := c.later.ProvesEnded(c.earlier); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
