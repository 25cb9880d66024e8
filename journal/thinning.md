# From what load a cell is better thinned at the station

This design was replaced by the [forms of delivery](delivery-forms.md). Its code and benchmark are in commit b7ecbbe.

**Problem.** A hot cell can be sent exactly, at 6 bytes a reading, or as panes: one for the whole share, and one for each query whose border cuts it.
Panes have a size that follows their bound, but near the stadium there are dozens of them for each cell.

One second of the stadium's 79 cells, under 5,200 queries, on one core of a shared Xeon that was busy with other work:

    go test ./internal/quantile/thinning -run - -bench Stadium -benchtime 5x -cpu 1

| readings a cell | exact, KB | allowance 0.25 | 0.5 | 1 | stations' ms at 0.5 | merger's ms, exact / at 0.5 |
|---|---|---|---|---|---|---|
| 51 | 25 | 25 | 25 | 25 | 0.1 | 2 / 2 |
| 332 | 158 | 158 | 158 | 150 | 2 | 5 / 5 |
| 990 | 470 | 433 | 383 | 321 | 4 | 5 / 6 |
| 2,870 | 1,361 | 877 | 664 | 471 | 11 | 9 / 13 |
| 9,450 (the peak) | 4,480 | 1,323 | 920 | 599 | 27 | 25 / 24 |

- **It pays in bytes from about 1,000 readings a cell,** and at the peak delivery is 3 to 7 times smaller.
- **It never pays in CPU.** We expected it to relieve the merger. But a thinned share cannot join the pyramid, so each query over the cell adds its pane separately,
  and that costs what the clipping saved. The stations pay on top, for each merger whose orders differ.
- So an allowance is for a station whose *uplink* is the limit, and for no other.

No threshold is set, because the break-even depends on the queries. A station gives up on a share as soon as its panes are as large as its readings.

The orders for these cells are 310 KB, nearly all clips. They travel the other way, and only the cells that change are sent again ([overload.md](overload.md)).

**A stricter query that comes later** needs no protocol. Each pane carries its slack, a query takes it only if that is within its own bound, and otherwise the merger fetches the exact frame.
