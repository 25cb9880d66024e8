package httpapi

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/gridline/gridline/api"
)

func (h *clusterHandlers) registerCoordinators(rs *routes) {
	register(rs, operation{
		route: "PATCH /v1/coordinators", right: Administer, status: http.StatusAccepted, id: "change-coordinators", summary: "Add, move and remove coordinators",
		details: "The change takes some seconds, in which none leads. It is made once coordinators in /v1/status shows it. " +
			"A leader that is replaced before then forgets it, so send it again if that takes over 10 s. The same request again is harmless.",
		refusals: []int{http.StatusConflict}, maxBody: 8 << 10,
	}, h.changeCoordinators)
}

func (h *clusterHandlers) changeCoordinators(ctx context.Context, in *struct{ Body api.CoordinatorChange }) (*struct{}, error) {
	named := map[string]bool{}
	for i, name := range in.Body.Remove {
		if err := checkID(fmt.Sprintf("body.remove[%d]", i), name); err != nil {
			return nil, err
		}
		named[name] = true
	}
	for i, place := range in.Body.Add {
		switch field := fmt.Sprintf("body.add[%d].", i); {
		case named[place.Name]:
			return nil, invalid(field+"name", "%s is named twice", place.Name)
		case !isHostAndPort(place.Address):
			return nil, invalid(field+"address", "%q is not a host and a port", place.Address)
		case !isHostAndPort(place.EtcdAddress) || place.EtcdAddress == place.Address:
			return nil, invalid(field+"etcd_address", "%q is not a host and a port of its own", place.EtcdAddress)
		}
		named[place.Name] = true
	}
	if len(named) == 0 {
		return nil, invalid("body", "it adds and removes nothing")
	}
	return nil, h.backend.control.ChangeCoordinators(ctx, in.Body)
}

// isHostAndPort is as strict as etcd, which stops at a member whose URL it cannot read.
func isHostAndPort(address string) bool {
	host, port, _ := net.SplitHostPort(address)
	number, badPort := strconv.ParseUint(port, 10, 16)
	u, badURL := url.Parse("http://" + address)
	return host != "" && badPort == nil && number != 0 && badURL == nil && u.Host == address
}
