package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// Between stations, while they settle the logs of a version that replicated by Raft.
func init() {
	register[OldLogRequest](160)
	register[OldLogReply](161)
}

// OldLogs is a station's report on the Raft logs that a release before 0.8.0 left. A log that it does not list is not on its disk.
type OldLogs struct{ Copies []view.OldCopy }

// An OldLogRequest asks for a part of the file that has a copy of a log.
type OldLogRequest struct {
	Group  city.StationID
	Number uint32
	Last   view.OldPosition
	Offset int
}

// An OldLogReply has that part, which is empty at the end of the file.
type OldLogReply struct {
	OldLogRequest
	Data []byte
}
