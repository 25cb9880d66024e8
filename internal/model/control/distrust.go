package control

import (
	"context"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// A Ban refuses a station's name, or accepts it again.
type Ban struct {
	Node string
	Undo bool `cbor:",omitempty"`
}

// A Mask makes some seconds of a group incomplete, or has them counted again.
type Mask struct {
	Group   city.StationID
	Seconds view.SecondRange
	Undo    bool `cbor:",omitempty"`
	Stored  bool `cbor:",omitempty"` // It was set before, so its group has existed, even if the coordinators do not know of it.
}

// Ban sets or lifts a ban.
func (c *Client) Ban(ctx context.Context, ban Ban) error {
	_, err := c.Call(ctx, &Request{Ban: &ban})
	return err
}

// Mask sets or lifts a mask.
func (c *Client) Mask(ctx context.Context, mask Mask) error {
	_, err := c.Call(ctx, &Request{Mask: &mask})
	return err
}
