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
//
// The package and its parts use these words:
//
//   - A second is live while answers are probably waiting for it: it is one of the few newest.
//   - A query is served while new seconds are opened for it, and otherwise suspended. A served query is prompt, or deferred if it is
//     so costly that it is built after the others.
//   - A query's step is how many seconds it counts in one pane. Its cadence is how many it is built for at a time: its step, or 1 if
//     that took too long.
//   - An increment is the panes that one build has made, which are then counted into the queries' windows.
//   - While the coordinators replace a layout, a merger runs engines for both. Those of the newer layout are redundant.
//   - A stamp comes with each live frame, and says how far its group's log had got (closes.go).
//   - A frame is foreign if its sender has no part in the frame's group.
//   - A rush is a time in which very many answers are due at once.
package merger
