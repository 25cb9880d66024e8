package wire

// Between the members of a group: kinds 20 to 39.
func init() {
	register[Raft](20)
}

// Raft is all that one station has to say to another about the logs that they share.
type Raft struct{}
