package etcd

import (
	"context"
	"encoding/json"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

// panelKey is the key of the row that names the witnesses. The digest covers it, but Load does not return it.
const panelKey = "witnesses"

func encodePanel(p quorum.Panel) Row {
	text, _ := json.Marshal(p)
	return Row{panelKey, text}
}

func decodePanel(text []byte) (p quorum.Panel) {
	_ = json.Unmarshal(text, &p) // the digest guards against damage
	return p
}

// readPanel returns the witnesses that the log names.
func (e *Embedded) readPanel(ctx context.Context, member *running) (p quorum.Panel, _ error) {
	found, err := member.client.Get(ctx, Prefix+rowsKey+panelKey)
	if err != nil {
		return p, err
	}
	for _, kv := range found.Kvs {
		p = decodePanel(kv.Value)
	}
	return e.resolve(p), nil
}

// resolve fills in the stations of the zero panel.
func (e *Embedded) resolve(p quorum.Panel) quorum.Panel {
	if p.Number == 0 {
		p.Stations = e.config.Witnesses.First()
	}
	return p
}
