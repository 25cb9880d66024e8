// Package machine says where a process runs, so that a later process can prove that an earlier one has ended.
//
// Silence proves nothing, since the earlier process may be beyond a network cut. Nor does a name, an address or
// a disk, since all of them can be copied. Only what two running processes cannot share is used here.
package machine

// An ID is a set of hashes that identify a machine and a process on it. A hash is 0 if the system does not reveal its input, and then proves nothing.
type ID struct {
	Hardware uint64 `cbor:",omitempty"` // --machine-id, the firmware's UUID, or a network card's address
	Default  uint64 `cbor:",omitempty"` // what Hardware would be without --machine-id, if that is given
	Boot     uint64 `cbor:",omitempty"` // the running kernel
	Socket   uint64 `cbor:",omitempty"` // the port that the process has bound, in one network of that kernel
	Lock     uint64 `cbor:",omitempty"` // the folder that the process has locked, as that kernel knows it; a copy has another
	Volume   uint64 `cbor:",omitempty"` // --volume-id, and the folder as its file system knows it; a copy of its files has another

	Processes uint64 `cbor:",omitempty"` // the part of that kernel in which PID names this process
	PID       int    `cbor:",omitempty"` // not a hash
}

// ProvesEnded reports whether another process cannot be running beside the one that has this id.
// The caller must know which of the two is the later, and that they are not the same process.
//
// Within one boot, two processes cannot bind one port or lock one folder. And one machine runs one kernel at a time.
func (id ID) ProvesEnded(earlier ID) bool {
	same := func(a, b uint64) bool { return a != 0 && a == b }
	// A clone that has kept the UUID is given --machine-id to tell it apart. So Default counts only against 0.8.0,
	// which gave no PID, and whose nodes the upgrade has stopped.
	sameMachine := same(id.Hardware, earlier.Hardware) || earlier.PID == 0 && same(id.Default, earlier.Hardware)
	return same(id.Socket, earlier.Socket) || same(id.Lock, earlier.Lock) || sameMachine && id.AnotherBoot(earlier)
}

// HasVolumeOf reports whether a process has the volume of an earlier one, which can then sync nothing more, even if it still runs.
func (id ID) HasVolumeOf(earlier ID) bool { return id.Volume != 0 && id.Volume == earlier.Volume }

// AnotherBoot reports whether two processes are known to have run under different kernels.
func (id ID) AnotherBoot(other ID) bool {
	return id.Boot != 0 && other.Boot != 0 && id.Boot != other.Boot
}

// A Fate is what a process has found out about an earlier one, beyond what their ids prove.
type Fate uint8

const (
	// MayRun means that nothing more is known.
	MayRun Fate = iota
	// Gone means that both processes ran under one kernel, which no longer has the earlier one. The later one's folder may still be an old
	// copy.
	Gone
	// Left means that the earlier process stopped in order, and then said so in the folder that the later one has.
	Left
)
