package api

// A Coordinator is one of the nodes that keep the cluster's metadata.
type Coordinator struct {
	CoordinatorPlace
	Votes bool `json:"votes" doc:"It is in the set that commits writes. The leader leaves silent ones out, down to three, and admits them again."`
}

// A CoordinatorPlace says where a coordinator listens.
type CoordinatorPlace struct {
	Name        string `json:"name" pattern:"^coordinator-[A-Za-z0-9._-]{1,100}$" patternDescription:"a name such as coordinator-3"`
	Address     string `json:"address" maxLength:"300" doc:"Its host and port for nodes, as in --coordinators."`
	EtcdAddress string `json:"etcd_address" maxLength:"300" doc:"Its host and port for the other coordinators, as in --etcd-peers."`
}

// A CoordinatorChange adds and removes coordinators at once.
type CoordinatorChange struct {
	Add    []CoordinatorPlace `json:"add,omitempty" maxItems:"5" doc:"New ones, or new places of ones that are down."`
	Remove []string           `json:"remove,omitempty" maxItems:"5"`
}

// IsDone reports whether a status's list of coordinators shows the change.
func (c CoordinatorChange) IsDone(coordinators []Coordinator) bool {
	listed := map[string]CoordinatorPlace{}
	for _, coordinator := range coordinators {
		listed[coordinator.Name] = coordinator.CoordinatorPlace
	}
	for _, place := range c.Add {
		if listed[place.Name] != place {
			return false
		}
	}
	for _, name := range c.Remove {
		if _, is := listed[name]; is {
			return false
		}
	}
	return len(coordinators) > 0
}
