// Package machine says where a process runs, so that a later process can prove that an earlier one has ended.
//
// Silence proves nothing, since the earlier process may be beyond a network cut. Nor does a name, an address or
// a disk, since all of them can be copied. Only what two running processes cannot share is used here.
package machine

// An ID is a set of hashes. Each is 0 if the system does not tell it, and then proves nothing.
type ID struct {
	Hardware uint64 `cbor:",omitempty"` // --machine-id, the firmware's UUID, or a network card's address
	Boot     uint64 `cbor:",omitempty"` // the running kernel
	Socket   uint64 `cbor:",omitempty"` // the port that the process has bound, in one network of that kernel
	Lock     uint64 `cbor:",omitempty"` // the folder that the process has locked, as that kernel knows it; a copy has another
}

// ProvesEnded reports whether another process cannot be running beside the one that has this id.
// The caller must know which of the two is the later, and that they are not the same process.
//
// Within one boot, two processes cannot bind one port or lock one folder. And one machine runs one kernel at a time.
func (id ID) ProvesEnded(earlier ID) bool {
	same := func(a, b uint64) bool { return a != 0 && a == b }
	rebooted := id.Boot != 0 && earlier.Boot != 0 && id.Boot != earlier.Boot
	return same(id.Socket, earlier.Socket) || same(id.Lock, earlier.Lock) || rebooted && same(id.Hardware, earlier.Hardware)
}
