// Package roads matches a saved reading to one directed segment of a road network, or to none.
//
// A match depends only on the reading and on the network's version. It is computed in integers, so every machine gets the same.
// docs/reference/matching.md states the rule, and the names of its quantities are those used here. audit.Roads is a checker written from that text.
// journal/road-matching.md says why the rule is as it is, and how often it is right.
package roads
