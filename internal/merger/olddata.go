package merger

import (
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/upgrade/format8"
	"github.com/gridline/gridline/internal/upgrade/ladder"
)

// oldData opens what a city with later graces stored under 0.9.0. The merger fetches all frames through the proxy.
type oldData struct {
	ladder *ladder.Proxy
}

func (m *Merger) openOldData() { m.ladder = ladder.NewProxy(m.env, m.config.Run, m.receiveReply) }

// rowUpgrade returns the history.History.Upgrade of the merger's cluster.
func (m *Merger) rowUpgrade() func(*history.Bin) { return format8.Relink(m.view) }
