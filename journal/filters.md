# Filters, weights and the mean

**Problem.** A speed study wants one direction, weighed as a roadside survey would weigh it. A transit planner wants buses alone. Both want the mean, and the share above a limit.
Tiles held only sorted speeds, and a pane only counts, so none of this could be asked. Queries that ask for none of it should not pay for it.

Figures are ms of CPU to make all the panes of one second of `city`, on one core of a machine that was busy with other work. Runs of the same code differed by up to a half, so only large ratios mean anything.

    go test ./internal/quantile/pane -run - -bench City/panes -cpu 1 [-headings N | -distance | -streets 100000]

## Filters on heading and class

| all 5,000 queries have | each reads its own cells | **a common filter gets tiles of its own** |
|---|---|---|
| no filter | | 129, 160 |
| one of 4 ranges of headings | 2,204, 2,764 | 280, 436 |
| one of 360 ranges | 2,366, 2,407 | 2,020, 2,342 |

The pyramid is built again, in the same memory, for each filter whose queries' tiles add up to half the grid. The first column is the same code with that test made false in `byLayer`.
Queries that all differ in their filter share little either way: they cost about 15 times as much as unfiltered ones, and are charged for it.

Not built: tiles for fixed sectors and classes, which cannot be exact for a range in whole degrees; and carrying each reading's attributes through the merges of the one pyramid,
which doubles the width of the merges and still leaves each filter a scan of its tiles.

## Direction along a corridor

The bearing is that of the nearest segment, so it depends on where a reading is. If all segments ask for the same whole degrees, the gateway saves a plain range of headings.
Otherwise each cell of the corridor lists the segments that can be nearest to any of its points.

| `city` and 100,000 stretches of street | ms |
|---|---|
| Plain outlines without a direction, as the profile was before | 603 |
| Corridors; each reading is tested against each listed segment's headings | 1,357, 1,405 |
| **Each cell has a range that surely counts, and one outside which nothing does. Only readings between the two look for their segment** | 925, 931, 1,025 |

We guessed that finding the nearest segment would be the cost. It was mispredicted branches: on a two-way street every other reading fails the test. What remains is mostly the clip, since a corridor's round ends have more edges than the old outlines.

The compact form moves each reading to a cheap point that lies in the same clips. That would have moved some to another segment, silently, so the headings that each corridor asks for are now part of what a point must keep.

`gridline-lab bench --profile streets --seed 1 --seconds 60`, one run on 16 cores: p50 708 ms, p99 1,170 ms, every window complete, none of 3,737 checked answers wrong, and 4.2 cores at the two mergers. The client's parser was still slow then; see below.

### Headings first

A stretch of street touches six cells, with 750 readings, and takes about 100 of them. They were clipped first, and the survivors' headings were then tested one by one. Two changes avoid most of that.
The figures are from the same benchmark, three runs at a time on a busy machine, so only those in one column and one table compare.

| | AVX-512 | AVX2 |
|---|---|---|
| Clip, and then test the survivors | 773, 785, 804 | 825, 919, 929 |
| **Test headings and classes in the vector code that clips.** A heading that is not sure is an uncertain point, like one on an edge | 577, 578, 647 | 688, 706, 719 |

| | AVX-512 | AVX2 |
|---|---|---|
| That, with each share in order of speed | 503, 555, 592 | 580, 602, 629 |
| **Copy each share in order of heading, once for all queries,** and clip only the sectors that can count | 422, 464, 492 | 489, 543, 546 |

The copy is made only when it will be read four times. Its readings are no longer in order of speed, so all that are taken are counted, and the whole bound is spent on rounding.
A branch in place of the arithmetic that ends each part of a clip made no difference that we could measure.

## Weighing by distance

A sample of a sorted run keeps its bound by count, not by weight. Sampling by weight would need running sums in every tile, for all queries. Instead a query by distance counts exactly, from the histograms that exact queries already share,
multiplies by the speed, and spends its whole budget on rounding. The [proof](../docs/error.md#weighing-by-distance) then needs no new step. All 5,000 queries by distance take 283 and 314 ms, about twice as long as by time.

An entry held at most 2¹⁸, and a greater weight took several. A quarter of an hour of a city by distance would have taken millions, so panes have a third kind of entry, of eight bytes.

## The mean

The sketch's own mean is not exact: a planted bug that took it from the sample gave 14.985 for 14.940. So every pane has the exact sum beside it, and every query pays for that, since every answer has a mean.
A tile's sum is that of its halves. The clipped speeds of a query lie end to end, and are summed in one pass, sixteen at a time.

The sums are 2 to 3% of the time that making panes takes. `gridline-lab bench --profile city --seconds 60 --seed N` on 16 cores, at `67c3d22` and at `9b0b4ef`:

| seed | mergers' cores before | after | p50 before | after | p99 before | after |
|---|---|---|---|---|---|---|
| 1 | 0.648 | 0.745 | 521 | 526 | 714 | 634 |
| 2 | 0.711 | 0.725 | 521 | 525 | 579 | 622 |
| 3, with the two mends below | 0.689 | 0.711 | 520 | 521 | 585 | 569 |

We had looked only at the mergers, but the 5 ms were in the Go client: `mean_mps` made every answer miss its fast parser, and take 11 µs in place of 0.6. The other mend writes a run in place, since the longer one stalled the processor when it was copied.
So unfiltered queries do pay, about 3% of the mergers' CPU, which is less than runs differ by.

A pane grew from 207 to 211 bytes. Delivery as panes grew by 0.2% for `city`, and by 7% in the case with the smallest panes (`go test ./internal/quantile/form -run - -bench City`). Prefetching the border's shares, to win the time back, gained nothing and was dropped.

Older panes have no sum, and an older station would ignore a filter that it does not know and send a pane that looks right. So messages have a new version, and the two do not run together. Nothing on disk changed.

## What the simulation showed

Readings there have attributes in two seconds of three, so that both forms of log and frame are used. That also makes plain frames vary in size by a third, and the three simulations of a narrow link then failed:
most queries stayed late for a minute on a link that was three quarters idle. With attributes in every second, or in none, they pass. They were written for steady traffic, and have it still. The fault is in how the link is measured, not in the filters.
