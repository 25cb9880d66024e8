// Package merger answers the standing queries of a territory from the stations' frames.
//
// The arithmetic is in packages pane and sketch. This package decides what is counted, and when. A
// Merger runs one engine for each territory that it serves, and data passes through these parts:
//
//   - fetch subscribes to the stations' frames and fetches missing ones. framecache keeps the recent ones.
//     The two mergers of a pair share this work, and relay what they get to each other.
//   - orders tells the stations which queries their frames must serve, where the plan has them packed.
//   - pending collects each second's shares, using coverage to take each slot exactly once.
//     Every new second is opened for all queries: by itself, or in a span with others for those that are refreshed seldom (spans.go).
//   - restore copies the partner's windows after a restart.
//   - backfill opens the past seconds that queries need after they are created, or after a restart or a pause.
//   - budget goes by the time and memory that each query takes, and defers or suspends those that would hurt the others.
//   - build turns what has been collected into panes. speculative does most of that work ahead of the seal.
//   - query keeps each query's panes and sliding window.
//   - arrivals keeps the delayed readings of the last two minutes, for the busy areas that count them exactly (open.go).
//   - exchange sends panes to the territory that owns a query, which layout chooses.
//   - The answerer answers a window when it is complete, or as incomplete when its patience
//     ends. The time comes from the stations' seals, not from the local wall clock.
//   - recorder writes the bins into which each query sums its panes, and remakes those that were missed.
//   - outbox sends the answers to the gateways.
//
// A second's frames also have the delayed readings that arrived in it. Those pass through the same parts, and a query files them under their own seconds.
//
// There may be a million queries, so no call visits all of them, except at a start or after a pause.
//
// A merger keeps no readings or answers on disk. It can fetch everything again, and the other merger of its pair answers meanwhile.
package merger
