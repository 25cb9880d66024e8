package api

// A Batch is how "gridline history import" sends the bins of one day, in UTC. Unlike an Import, it can add to earlier imports.
// It is made for that command, and may change with it.
//
// An imported bin consists of parts that share no reading, each from one import. A manifest lists them, and is the same for all the queries
// that have had the same imports. The command compares its readings with each manifest, and says which parts stay.
type Batch struct {
	Queries []BatchQuery `json:"queries" nullable:"false"`
	Bins    []BatchBin   `json:"bins" nullable:"false" doc:"In order of time."`
	Replace bool         `json:"replace,omitempty" doc:"No part of an earlier import stays."`
}

// A BatchQuery names a query.
type BatchQuery struct {
	ID              string `json:"id"`
	FirstGeneration uint64 `json:"first_generation,omitempty" doc:"If another query has the id now, the reply is 409."`
}

// A BatchBin is one bin of each query. A bin without rows is only a guess that the roads were empty, so it replaces nothing unless the batch says so.
type BatchBin struct {
	StartMS     int64 `json:"start_ms"`
	NoRows      bool  `json:"no_rows,omitempty"`
	FromArchive bool  `json:"from_archive,omitempty" doc:"Its counts are of all that the archive has been given for it, and not of one part."`
	NewPart
	Merges []Merge `json:"merges,omitempty" doc:"One for each manifest that the bin has now. If one is lacking, the reply is 412."`
}

// A Merge says what becomes of a bin that has some manifest. If no part is kept, the bin's own NewPart stands for this one.
type Merge struct {
	Manifest string `json:"manifest"`
	Keep     []int  `json:"keep,omitempty" doc:"The parts that stay, ascending."`
	NewPart
}

// A NewPart is a part, and what each query counts of it.
type NewPart struct {
	Part
	Counts   []byte `json:"counts,omitempty"`
	Fragment bool   `json:"fragment,omitempty" doc:"The bin had other readings, so it counts as missing unless another import covers it."`
}

// A Part is the readings that one import gave to a bin.
type Part struct {
	Import       uint64   `json:"import,omitempty" doc:"Tells imports apart."`
	ImportRows   int      `json:"import_rows,omitempty" doc:"In all the import's bins."`
	Fingerprints []Extent `json:"fingerprints,omitempty"`
	Checksum     uint64   `json:"checksum,omitempty" doc:"Of the fingerprints."`
	Traits       []Extent `json:"traits,omitempty" doc:"For each fingerprint, hashes of its reading's class, tag and heading. Absent if those are not known."`
	Rows         []Extent `json:"rows,omitempty" doc:"For the archive: the readings, without their vehicles."`
	RowsChecksum uint64   `json:"rows_checksum,omitempty"`
	Unreadable   *uint32  `json:"unreadable,omitempty" doc:"How many of its rows could not be read. Absent if that is not known."`
	UnreadSum    uint64   `json:"unread_sum,omitempty" doc:"Of hashes of those rows' vehicles and times, by which their repair is known."`
}

// An Extent is some bytes of a note.
type Extent struct {
	Note   string `json:"note"`
	Offset int    `json:"offset"`
	Size   int    `json:"size"`
}

// A Note is a file that is kept for as long as a day's imported bins refer to it.
type Note struct {
	DayMS int64  `json:"day_ms" doc:"The start of any bin of the day."`
	Data  []byte `json:"data"`
}

// A ManifestRequest asks what has been imported for some queries, in a span within one day in UTC.
type ManifestRequest struct {
	Queries []BatchQuery `json:"queries" nullable:"false"`
	FromMS  int64        `json:"from_ms"`
	ToMS    int64        `json:"to_ms"`
}

// Manifests is the reply to a ManifestRequest.
type Manifests struct {
	Bins []Manifest `json:"bins"`
}

// A Manifest lists the parts of a bin. It has no name if the bin has readings of which no fingerprints are kept.
type Manifest struct {
	StartMS int64  `json:"start_ms"`
	Name    string `json:"name,omitempty"`
	Parts   []Part `json:"parts,omitempty"`
}

// An ImportedHour is an hour for which the archive's files are to be made from the parts that were imported for it.
type ImportedHour struct {
	StartMS int64 `json:"start_ms" minimum:"0" maximum:"7258118400000" doc:"Any time of the hour."`
}

// ImportedSegments is an hour for which a network query's bins are to be made from the parts that were imported for it.
type ImportedSegments struct {
	ImportedHour
	Query BatchQuery `json:"query"`
}
