package api

// City is what was fixed when the cluster was bootstrapped, and where its stations listen.
type City struct {
	BBox     [4]float64    `json:"bbox"` // west, south, east, north
	Stations []CityStation `json:"stations"`
	Shards   int           `json:"shards,omitempty" doc:"Present in a data centre, whose stations have no places. The entries of stations are then the shards' centres, and their url is their writer_url."`
	Grid     Grid          `json:"grid"`
	FirstMS  int64         `json:"first_ms"` // all time before it is empty

	TimeZone string `json:"time_zone,omitempty" doc:"The IANA name of the zone of the city's clocks. Absent if it has none."`

	CellM          float64 `json:"cell_m"`
	GraceMS        int     `json:"grace_ms"`
	LateS          int     `json:"late_s" doc:"How many seconds late a reading may be."`
	LaterGracesMS  []int   `json:"later_graces_ms,omitempty" doc:"One value: grace_ms and late_s together. Absent if late_s is 0."`
	CommitMS       int     `json:"commit_ms"`
	RetentionS     int     `json:"retention_s"`
	ResendHorizonS int     `json:"resend_horizon_s"`
	HistoryBinS    int     `json:"history_bin_s"`
	HistoryDays    int     `json:"history_days"`

	ArchiveDays     int    `json:"archive_days,omitempty" doc:"For how long readings are archived. Absent if they are not."`
	ArchiveMinCount uint64 `json:"archive_min_count,omitempty" doc:"The least min_count of all but administrators."`
	ArchivedMS      int64  `json:"archived_ms,omitempty" doc:"The readings that arrived before this time are in the archive's files."`
}

// A TimeZone is the zone of a city's clocks.
type TimeZone struct {
	TimeZone string `json:"time_zone" maxLength:"100" doc:"An IANA name, such as Europe/London. Empty if the city has none."`
}

// A CityStation is a station's position, and the URL at which it takes readings once it has joined.
type CityStation struct {
	ID  int     `json:"id"`
	Lon float64 `json:"lon"`
	Lat float64 `json:"lat"`
	URL string  `json:"url,omitempty"`

	WriterURL string `json:"writer_url,omitempty" doc:"The station that usually saves the readings from near here. What is sent to it need not be forwarded."`
	BackupURL string `json:"backup_url,omitempty" doc:"The station that takes over from that one."`
}

// Writers is what a station of a data centre tells senders, whose tokens may not read the [City].
type Writers struct {
	Cluster  string        `json:"cluster"`
	BBox     [4]float64    `json:"bbox"`
	CellM    float64       `json:"cell_m"`
	Stations []CityStation `json:"stations"`
}

// Grid is the city's cells. They are numbered row by row from the south-west corner.
type Grid struct {
	Cols      int     `json:"cols"`
	Rows      int     `json:"rows"`
	WidthDeg  float64 `json:"width_deg"`
	HeightDeg float64 `json:"height_deg"`
}

// Cells is the current speed in each cell that has readings. Cell, Count and MedianMPS run in parallel.
type Cells struct {
	StartMS   int64     `json:"start_ms"`
	EndMS     int64     `json:"end_ms"`
	Cell      []uint32  `json:"cell"`
	Count     []uint32  `json:"count"`
	MedianMPS []float64 `json:"median_mps"`
	Missing   []int     `json:"missing"` // stations whose readings are not in it
}
