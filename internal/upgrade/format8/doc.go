// Package format8 migrates what 0.9.0 stored in places that later versions do not read: in the coordinators' rows,
// in gateways' folders and in the store of history. It is the only code that knows those layouts.
//
// Every step may be repeated, and removes nothing before its replacement is durable, so a node may be killed at any point.
//
// The package is named after the format of 0.9.0's folders. It uses these words:
//
//   - A record is a key and a value that the coordinators store for the gateways. A row of history is one stored [history.Bin].
//   - An episode is one alert, from when it begins to fire until it ends. It is owed until the rule's receiver has been told of it.
//   - 0.9.0 adopted an earlier cluster's history by copying the files into its own folder of the store.
//   - In a move, the senders go from an old cluster to a new one. A bin is shared if both clusters got some of its readings.
package format8
