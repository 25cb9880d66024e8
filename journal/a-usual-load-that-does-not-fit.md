# A usual load that does not fit

This goes on from [one quota](one-quota.md#with-hubs). **A cluster that starts overloaded now mostly recovers, but with a late feed only about half of the time. The aim of saving 90% of what the cores could, with answers in 1 s, is still missed.**

## The problem

All runs here have 100 stations and 1,200 queries, with the nodes on two cores and the senders on two others, of a busy machine whose other work sometimes used those cores too.
Like runs therefore differ by a factor of two or more. They show causes and collapses, but no small gain.

Those cores bear 1.4 M readings a second of `city`, at 70% of their time, and about 1.5 M at most. They bear about 0.7 M of `feeds`.
Started at 2.5 M, `city` saved next to nothing after 10 s, and most windows were never complete. `feeds` did the same even at 0.7 M, as soon as anything was shed.

We logged each station's rounds, and took profiles.

| cause | how it showed | change |
|---|---|---|
| The overload was taken for the usual load. | No limit began for ten rounds, and then at 1.2 times the demand. Routers are light, and so never shed. Hubs cut a tenth in each round, while their rounds grew to 3 s and their logs fell 8 s behind. | A writer whose log stays behind on full cores takes half of its demand for the usual one, and so do the routers that it asks to shed. The rest is then a surge, which all shed alike. |
| A backlog showed in every other round. | Waits of 500, 21, 0, 314, 0 and 417 ms never made two in a row. | Two of three rounds count. |
| The busiest hub had the lowest priority. | Its priority followed the usual load, which takes 10 s to learn. It was replaced within 3 s. | What is forwarded to a station counts at once. |
| A wait for a core passed for a slow disk. | Syncs "took" 300 to 1,000 ms. Hubs were benched, and one as starved got all three groups. | A station on full cores reports no time for its syncs. |
| **To shed a delayed reading cost more than to save it.** | Such readings lie in a minute's seconds and in all cells, so nearly each had a row of its own. Rows are sorted, sent, logged and put in frames. That was over a third of the stations' CPU. | On full cores a router places a twentieth of its intake, with 4 s saved up. It has further seconds written off, as on a narrow uplink. |

The halved load grows again by 2% a round while no core is ever idle, since then another program may be what fills them. Otherwise it falls back.
Without that fall, it crept up in a model of one station, which then relapsed every 20 to 50 s.

## Results

These are runs of 45 s at about twice the capacity. Each run of the code before ran beside one of the code after, and the two changed cores from pair to pair.
The last two of each row are of 15da432e, which also has [the senders' changes](nation.md#upkeep), and sheds other vehicles' delayed readings in each second.

| | before | after |
|---|---|---|
| `city` at 2.8 M: saved in the last 10 s, M a second | 0.01, 0.02, 0.02, 0.02 | 0.03, 0.77, 0.90, 0.66, 0.77 |
| the median answer of the last 5 s | never, in all four | never; 1.1, 0.7, 1.1 and 1.5 s |
| `feeds` at 1.4 M: that median | never, in all four | 4.6 s, never, 1.2 s, 4.1 s, never |
| fences in such a run | 7 to 27 | 0 or 1 |

So where it recovers, `city` saves 45 to 60% of what the cores could. Only one run had ended in time for its report: none of its 278 checked answers was wrong, and 96% of its windows were complete.

## What it costs

- **A second that is written off stays unobserved** in its group's cells, even if its senders get all their readings saved later. So `observed` is then too low, and windows and bins over it are in doubt. Before, they were mostly `incomplete`.
- A writer that is behind on full cores makes its routers shed for their other groups too.
- A disk that really is slow keeps its seats while its machine's cores are full. The pair still replaces one that stalls.

Side by side with the code before, in one pair each:

| | before | after |
|---|---|---|
| A surge from 0.7 to 2.8 M: the worst p99 of 5 s, and what was saved in those three spans | 3,170 ms; 0.61, 0.83, 0.91 M | 4,200 ms; 0.55, 0.72, 0.92 M |
| `city` at 1.5 M, which only just fits: saved in the last 15 s, and the worst p99 | 0.83 M, 3,860 ms | 1.15 M, 1,420 ms |

## Each change, switched off

[The patch](../experiments/overload/switches.patch) has the switches. Each figure is one run of 35 s, at twice the capacity: what the writers sealed from second 20 on.

| `city` at 2.8 M | M a second | switches, hand-overs | answers from second 20 |
|---|--:|---|---|
| with all | 0.67; in another run about 0.9 | 4, 2; 1, 0 | median 1.0 to 2.9 s |
| without halving the usual load | 0.72 | 2, 1 | none for 10 s more |
| without the early priority | 0.52 | 6, 8 | hardly any |
| with sync times on full cores | 0.43 | 11, 24 | none |

The last two ran side by side, and may have shared a bad minute. `feeds` at 1.4 M sealed 0.09 M punctual readings a second without writing off, with ten fences and hardly an answer. With it, that was 0.27 M, with a median of 1.2 to 1.9 s.

## Options that lost

| option | result |
|---|---|
| A writer cuts its limit in proportion to its backlog, by up to a half in each round | It recovered after 20 s, but the hub with the longest backlog fell to 1,000 a second, and stayed under 15,000. |
| It sheds more while it has a backlog, and its limit falls only slowly | Alone, it still collapsed: the other stations kept the cores full. Beside the changes above, no gain could be seen. |
| A router sheds in proportion to how overdue an ack is, from 150 to 750 ms | Likewise. Without both of these, 0.8 to 0.9 M were sealed. |
| Every station's priority follows its present demand | It raised the routers too, and a hub's share is only what they leave. |

Our first guess was that hubs shed too little. But the busiest was 5 s behind while it saved 2,000 readings a second: its own senders, the counts of what was shed, and resends took the tenth of a core that it got.

## Why the aim is missed

- Routing and shedding 2.8 M readings takes about half a core of the two, and the coordinators and gateways take a sixth. That much is spent whatever is saved.
- The mergers take 0.55 to 0.75 of a core at 0.8 M saved, where they take 0.44 at 1.4 M. Late frames have seconds built twice, and each answer adds up what was shed.
- The first two or three seconds are taken whole. Working them off, with the switches that they cause, takes 10 to 30 s.

## Small stations

`feeds --surge --station-cores 0.1 --stations 24 --queries 300` still fails while its surge lasts. One station's load rises fifty times, to about five times what its tenth of a core can save.
What it has taken before it sheds then times out, and to keep those readings for later is a sixth of the busiest stations' CPU. One round took 10 s.
In one pair of runs, answers were complete again by second 45 with these changes and not without. In four further runs, of 36 and 60 s, they were not.
