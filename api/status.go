package api

// Status is the cluster as its leader sees it. While no coordinator leads, Leader
// is empty, and the rest is only what the gateway remembers.
type Status struct {
	ClusterStatus
	Gateway GatewayStatus `json:"gateway"`
}

// GatewayStatus is the state of the gateway that was asked.
type GatewayStatus struct {
	Name        string   `json:"name"`
	Subscribers int      `json:"subscribers"`
	Mergers     []string `json:"mergers"`   // the mergers that it has recently heard from
	NewestMS    int64    `json:"newest_ms"` // the end of the newest sealed second that it knows of
	Replaying   bool     `json:"replaying"` // it is still fetching answers that it missed

	Slow SlowAnswers `json:"slow"`
}

// SlowAnswers is about the answers of the last five to ten minutes that reached a gateway over 150 ms after the end of their grace.
// Each is counted against the stage in which it lost most time: pause, forward, election, commit, delivery, build or gateway.
type SlowAnswers struct {
	Answers   uint64            `json:"answers"` // slow or not
	ByStage   map[string]uint64 `json:"by_stage,omitempty"`
	Offenders []Offender        `json:"offenders,omitempty"` // the ten that held up the most
}

// An Offender is a node that held up answers in one stage.
type Offender struct {
	Node    string `json:"node"`
	Stage   string `json:"stage"`
	Answers uint64 `json:"answers"`

	// The slowest of them: how long after its grace it came, and where that time went.
	WorstMS    int64 `json:"worst_ms"`
	StationMS  int64 `json:"station_ms"`
	DeliveryMS int64 `json:"delivery_ms"`
	BuildMS    int64 `json:"build_ms"`
	GatewayMS  int64 `json:"gateway_ms"`
}

// ClusterStatus is the cluster as its leader sees it. The JSON form is fit to show to people.
type ClusterStatus struct {
	Cluster        string         `json:"cluster"` // empty until the cluster is bootstrapped
	Leader         string         `json:"leader"`
	Revision       int64          `json:"revision"`
	ClusterVersion int            `json:"cluster_version,omitempty" doc:"Whose formats the nodes write. Absent while no coordinator leads."`
	TimeMS         int64          `json:"time_ms"` // by the median of the nodes' clocks
	FirstMS        int64          `json:"first_ms"`
	LastReadingMS  int64          `json:"last_reading_ms,omitempty" doc:"When a station last reported readings from senders to this leader. If none has, when it began to lead."`
	HistoryWaits   bool           `json:"history_waits,omitempty" doc:"History or the archive lacks seconds that an absent station may still bring."`
	Queries        int            `json:"queries"`
	Graces         []Grace        `json:"graces,omitempty"`
	LateS          int            `json:"late_s"`
	Masks          []Mask         `json:"masks,omitempty"`
	MasksUnsure    bool           `json:"masks_unsure,omitempty" doc:"The cluster may have been put back from a snapshot, so all windows are incomplete until a gateway has read the masks in the store of history."`
	Nodes          []NodeStatus   `json:"nodes"`
	Coordinators   []Coordinator  `json:"coordinators,omitempty" doc:"Absent while none leads, and with a lone coordinator or an outside etcd."`
	Groups         []GroupStatus  `json:"groups"`
	Layouts        []LayoutStatus `json:"layouts"`
	Sources        []SourceStatus `json:"sources,omitempty"`
	Refusals       Refusals       `json:"refusals,omitzero" doc:"Absent if no reading has lately been refused."`
}

// A ClusterVersion says which formats a cluster's nodes write.
type ClusterVersion struct {
	Version int `json:"version" minimum:"1" maximum:"1000000"`
}

// Refusals count the readings that the running stations have turned away in the last one to two minutes, other than for lack of room.
type Refusals struct {
	Received  int   `json:"received" doc:"All readings of that time."`
	Late      int   `json:"late" doc:"Those that a longer late_s could have saved."`
	Misdated  int   `json:"misdated" doc:"Those that were early, or older than any late_s can be."`
	Invalid   int   `json:"invalid"`
	LateAgeMS int64 `json:"late_age_ms" doc:"Of the oldest that was late."`
}

// SourceStatus is a Kafka topic or a GTFS feed that has been read, and has not been forgotten.
type SourceStatus struct {
	Name   string `json:"name"`
	Silent bool   `json:"silent"`          // some of it is not being read, so it counts in every answer's silent_stations
	Token  string `json:"token,omitempty"` // the name of the token that first renewed its lease, unless that was the root
}

// NodeStatus is one node and its last heartbeat.
type NodeStatus struct {
	Name          string `json:"name"`
	Role          string `json:"role"` // station, merger, gateway or coordinator
	HTTP          string `json:"http"`
	Machine       string `json:"machine,omitempty"`
	Zone          string `json:"zone,omitempty"`
	NewestVersion int    `json:"newest_version,omitempty" doc:"The newest cluster version that its program knows."`
	Alive         bool   `json:"alive"`
	SilentMS      int64  `json:"silent_ms"` // since its last heartbeat, or since this leader's term began
	SkewMS        int64  `json:"skew_ms"`   // its clock minus the cluster's
	Draining      bool   `json:"draining,omitempty"`
	Drained       bool   `json:"drained,omitempty"` // it has no work left, and can be stopped and forgotten
	Banned        bool   `json:"banned,omitempty"`
	InTouch       bool   `json:"in_touch,omitempty"`    // of a gateway: it hears the mergers that it needs
	InTouchMS     int64  `json:"in_touch_ms,omitempty"` // for how long it has been in touch without a break
	Repair        string `json:"repair,omitempty"`      // of a node that is down or failing, or a coordinator without a leader: what is being done about it

	History string `json:"history,omitempty"` // what is wrong with the store of history, or with the archive

	Load *Load `json:"load,omitempty"` // stations only
}

// Load is a station's last second.
type Load struct {
	Station     int32   `json:"station"`
	CPU         float64 `json:"cores"`
	CPULimit    float64 `json:"cores_limit"`
	Uplink      float64 `json:"uplink_bytes_per_s"`
	UplinkLimit float64 `json:"uplink_limit_bytes_per_s,omitempty"`
	Received    int     `json:"received_per_s"`
	Owned       int     `json:"owned_per_s"`
	Replicated  int     `json:"replicated_per_s"`
	Refused     int     `json:"refused_per_s" doc:"Shed, for lack of room."`
	Rejected    int     `json:"rejected_per_s" doc:"Called late, early, expired or invalid."`
}

// GroupStatus is one station's group.
type GroupStatus struct {
	Group    int32   `json:"group"`
	Epoch    uint32  `json:"epoch"`
	Leader   string  `json:"leader,omitempty"`  // empty when no member says that it leads
	Members  []int32 `json:"members"`           // as the plan wants them
	Former   []int32 `json:"former,omitempty"`  // other stations that were members while the frames that it keeps were made
	Shards   []int32 `json:"shards"`            // the shards whose readings it saves, by the ids of their stations in the city file
	Voting   []int32 `json:"voting"`            // alive and caught up
	Copying  []int32 `json:"copying,omitempty"` // voting members that may still lack older frames, and so are not yet full copies
	SealedMS int64   `json:"sealed_ms"`         // the end of its newest sealed second
	LagMS    int64   `json:"lag_ms"`            // from SealedMS until its last heartbeat, or until now if the heartbeat is old
	Readings int     `json:"readings_per_s"`
	Repair   string  `json:"repair,omitempty"` // of a group that is stopped or has seconds in doubt: a sentence on what is being done about it
}

// LayoutStatus is one division of the city among mergers.
type LayoutStatus struct {
	Layout      int64             `json:"layout"`
	CaughtUp    bool              `json:"caught_up"`
	Territories []TerritoryStatus `json:"territories"`
}

// TerritoryStatus is one pair of mergers.
type TerritoryStatus struct {
	Mergers []string `json:"mergers"`
	Homes   int      `json:"stations"`
}
