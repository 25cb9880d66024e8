// Package format8 migrates what 0.9.0 stored in places that later versions do not read: in the coordinators' rows,
// in gateways' folders and in the store of history. It is the only code that knows those layouts.
//
// Every step may be repeated, and removes nothing before its replacement is durable, so a node may be killed at any point.
package format8
