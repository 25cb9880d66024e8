# Ordered streams

A subscriber must get every window of a query once and in order, from gateways that keep nothing, fed by two mergers that
race each other, and through the death of any of them. All figures here were taken on a shared 32-core machine that was busy
with other work (load average 35 to 190), so read the ratios.

## Where order lives

The obvious design is a reorder buffer for each query, feeding a queue for each subscriber. It fell apart on paper at the
first restart: a fresh gateway must serve live answers at once *and* fill in the last five minutes behind them, newest first.
With one frontier for each query, either the live answers wait for the recall or the resuming subscriber gets a gap that it
did not need.

So no frontier is shared. Each window has a place in its query's ring and is settled by itself, and a subscriber is only a
cursor that stops at the first place that is not settled. Live and resuming subscribers are the same code. There is no
queue to bound, and a stalled subscriber costs one flag test for each answer. A place is 16 bytes and 6 for each quantile,
327 of them for a query that refreshes each second: about 10 kB a query, with no pointers.

## When to give up on a window

Every wrong answer to this is a needless gap or a needless `incomplete`, so most of the scenario tests are about it.

- **Time** is the newest seal that a merger reports, plus the monotonic clock. Taking the greatest such estimate ever seen
  was my first idea; a clock 100 ppm fast would then be 8 s ahead after a day, and give gaps for ever. Each new seal now
  sets the clock, even backwards. That went too far: see [narrow-link-clocks.md](narrow-link-clocks.md).
- **An `incomplete`** waits for patience and then for the twin: until both have said it, or for 1 s. Patience alone is not
  enough, because a merger says `incomplete` exactly when patience ends, and with a patience of 0 would win every race.
- **A gap** waits 3 s more (8 s if every merger is heard, as they are then only late), for any recall that could hold the
  window, and for 2 s after the gateway finds that it was paused or cut off.

One mistake showed only on real processes. A gateway restarted while both mergers were down could recall nothing, and
called the windows before its own start "no merger answered in time". They had been answered, and its alert rules dated an
outage 12 s too early. Such windows are now "no longer kept", which rules skip.

## Resuming many queries

One event id cannot hold 5,000 places. It can hold the least of them, but then a single query that waits for a station
drags all the others back. Both were measured with `go test ./internal/gateway/httpapi -run xxx -bench Burst`: the time from a
second's answers reaching the gateways until the client holds the last, with one query over a minute behind. The
first row was taken with the line of `client/watch.go` that fills `AfterMSOf` removed.

| | 5,000 queries | 100,000 |
|---|---|---|
| connection killed; resume from the event id alone | 201 ms | not run |
| connection killed; resume from each query's own place | 23 ms | 449 ms |
| no fault | 6 ms | 215 ms |

The first row grows with how far behind the slowest query is, up to five minutes of everything; the second does not. So
the Go client posts each query's place, and the event id remains for browsers. The id also carries the greatest query key
that its gateway knew. Without that, a query created while the gateway's view lagged would lose its first windows on resuming.

On real processes with 5,002 queries on four stations, the last answer of a second reached a client 532 to 563 ms after the
window's end. In the three seconds in which its gateway was killed, just as the answers were due, that was 548, 557 and
583 ms. With the gateway frozen instead (SIGSTOP) it was 724 ms: silence takes 200 ms to notice. No window was skipped or repeated.

## The cost of an answer

I expected formatting to be the cost, and wrote the JSON by hand from the start. The profile at 100,000 queries said
otherwise: the top entries were one-line accessors, each the first touch of something. Key to track to query to ring to
three pieces of text is a chain of cache misses, each waiting for the one before.

Three changes, measured together (`go test ./internal/gateway -run xxx -bench Second`, alternately, twice each: both
mergers' batches in, one subscriber's JSON out). The query is inside its track; its text is one slice; and each step of
the lookup is taken for 32 answers before the next, so that misses overlap.

| ns an answer | 5,000 queries | 100,000 |
|---|---|---|
| before | 1,227 and 1,137 | 4,716 and 4,349 |
| after ("Overlap the cache misses of taking answers") | 701 and 707 | 2,239 and 2,205 |

The table of resumptions above is from before this change. A city's gateway now spends 3.5 ms a second on answers. Laying
the rings out by second rather than by query should remove most of the misses that are left, and has not been tried.

The client had the same problem in another form: `encoding/json` takes 8,600 ns an answer, nearly a core at 100,000 a
second. Checking an answer against the layout of its query's last one, and reading only the numbers, takes 430 ns
(`go test ./client -run xxx -bench Parse`). A fuzz test holds it to `encoding/json`, which still reads everything unusual.

## Found by trying bad input

The schema validator matched field names in any casing and checked only the exact one, while `encoding/json` lets the last
win. `"refresh_s": 1, "Refresh_S": 0` would have become a durable query that divides by zero on every gateway. Casing is now strict.

## Limits

A gateway that clients can reach, but that is cut off from every merger, gives gaps after 8 s or so, and the client stays
with it although another gateway has the answers. When a query is deleted, its kept answers go with it.
