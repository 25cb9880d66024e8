package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// keptReceipts is how many of a rule's newest notifications are remembered. A gateway that is further behind repeats some.
	keptReceipts = 64
	// receiptTimeout is the longest that absent coordinators can delay an alert.
	receiptTimeout = 2 * time.Second
)

// receipts implements alert.Receipts with one record at the coordinators.
type receipts struct {
	backend *backend
	record  string // its key
	gateway string // this one's name
	absence *absence
}

type receipt struct {
	Notification string `json:"notification"`
	Gateway      string `json:"gateway"` // the first to claim it
	Delivered    bool   `json:"delivered,omitempty"`
}

func (r receipts) Claim(ctx context.Context, notification string) bool {
	first, err := r.write(ctx, receipt{Notification: notification, Gateway: r.gateway})
	r.absence.note(err)
	return err != nil || first.Gateway == r.gateway && !first.Delivered
}

func (r receipts) Confirm(ctx context.Context, notification string) {
	_, _ = r.write(ctx, receipt{notification, r.gateway, true}) // if it fails, the notification is repeated
}

func (r receipts) Delivered(notification string) bool {
	record, _ := inspect(r.backend, func(node.Now) []byte { return r.backend.View().Records[r.record] })
	list, i := findReceipt(record, notification)
	return i >= 0 && list[i].Delivered
}

func (r receipts) removeAfter(ctx context.Context, wait time.Duration) {
	time.AfterFunc(wait, func() { _ = r.backend.control.PutRecord(ctx, r.record, nil) })
}

func findReceipt(record []byte, notification string) (list []receipt, index int) {
	_ = json.Unmarshal(record, &list) // an absent record is an empty list
	return list, slices.IndexFunc(list, func(r receipt) bool { return r.Notification == notification })
}

// write adds a receipt, and returns the one that stands: a claim never replaces another receipt.
func (r receipts) write(ctx context.Context, wanted receipt) (receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	for {
		old, err := r.backend.control.GetRecord(ctx, r.record)
		if err != nil && !errors.Is(err, control.ErrNotFound) {
			return wanted, err
		}
		list, i := findReceipt(old, wanted.Notification)
		switch {
		case i < 0:
			list = append(list[max(0, len(list)-keptReceipts+1):], wanted)
		case wanted.Delivered:
			list[i] = wanted
		default:
			return list[i], nil
		}
		record, _ := json.Marshal(list)
		if err := r.backend.control.SwapRecord(ctx, r.record, old, record); !errors.Is(err, control.ErrConflict) {
			return wanted, err
		}
	}
}
