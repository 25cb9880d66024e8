# Keeping strangers out, and clients from each other

[docs/security.md](../docs/security.md) says what there is. This says why, and what was measured.

## Tokens that every node checks by itself

A station must take readings while the coordinators are down, so it cannot ask them about a token. That left two designs.
Signed tokens need no table, but revoking one needs a table after all. A table of digests was nearly free, since every node
already follows a view. We took the table. Neither costs anything for each reading, as a stream shows its token once.

Three things came up that we had not planned for:

- **A new token reaches 400 stations some milliseconds after its maker has the reply**, and our sender gives up for good on a 401.
  So a node waits up to a second for news before it calls a token unknown. That also makes guessing slow.
- **Coordinators that do not lead have no view**, and Prometheus scrapes them too. Each reads the tokens from its own copy of etcd.
- **The root token would have been on 400 roadside disks.** Nodes are given only its digest.

Revocation closes sockets, and does not cancel requests. One mechanism then covers answers, binary streams and MQTT, and no handler can forget it.
In the same spirit a route cannot be added without its rights, and the test asks running nodes for their routes.

## A certificate names one node

One certificate for all nodes would have been easier to hand out, but whoever opened a roadside cabinet could then brief the
cluster as its coordinator. Checking the name in the greeting was not enough either. A node says its own role when it joins, so a
station could have joined as a merger; and mergers took panes from any peer. Now a name begins with its role, the leader holds
a node to it, and each kind of message is taken from one role only.

The first run with a public certificate failed: Go offers any certificate to a client that names no host, which is every client that
connects by address.

## What TLS costs

A station is cheap because a busy stream does not wake it: it reads the socket, without waiting, when a round begins
([ingest.md](ingest.md)). TLS seemed to rule that out. It does not, for Go keeps half a record when a read times out. The trap is
that a read can write, to answer a change of keys, so a sender that never listens could have stopped the station's whole logic.
Under a stream, TLS therefore writes only to memory.

`gridline bench --profile city --seconds 60 --seed 7`, with and without `--tls`, in turn, at a556a3f on a quiet machine of 32 cores (AMD EPYC). Each figure is of three runs, in order:

| | cores | memory, GB | answer p50, ms | p99 | acknowledgement p99 | unsaved |
|---|---|---|---|---|---|---|
| plain | 9.00, 8.31, 7.33 | 16.2 | 543, 531, 528 | 1170, 593, 563 | 385, 383, 375 | 0 |
| TLS | 8.74, 8.33, 7.88 | 17.1 | 532, 530, 529 | 948, 928, 863 | 902, 980, 784 | 0.10%, 0.06%, 0.01% |

No answer was wrong. The steady cost is within the spread: 7% in the last and calmest pair. But the tail is worse, and the first
TLS run was void for its unsaved readings. We kept no figures by the second from those runs. In short runs on another machine the trouble
was all in the first seconds, when the load comes at once and each station opens about eight more connections.

So we had a station with TLS connect to its twelve nearest when it starts. In one pair of runs of 4 s, with little else running, that took the first second from
10.6 cores to 7.8, which is what it costs without TLS. **It did not cure the problem.** With 16 cores taken by other work, TLS still spent 18 cores
in the first second and 16% of the run's readings were late (22% without the change), where a plain run lost 239 readings. Confined to 12 cores it was worse.
We guessed that senders who got no verdict moved to other stations, and that those then met strangers. That was wrong.

### Who dials, and why

We logged every dial with the message that caused it (a patch that was not kept). Senders opened a handful of connections. 99% of the
dials in a bad start were **searches for a leader**. A station whose verdict is 120 ms late asks the group's other two members whether they lead.
Those are far away on purpose, so they are not among its twelve nearest. When cores are short every verdict is late at once, each station dials
a dozen strangers, and the handshakes make the next verdicts later still. Some fail, after seconds, and are begun again.
A plain cluster makes the same dials, but they are cheap. The start is only the likeliest moment: the first hitch of any run can set it off.

| Option | Judgement |
|---|---|
| Search later, or ration the dials | Every failover would pay for it. Not built. |
| Cheaper handshakes | Resumption cannot help a first meeting, and records were already of full size. Giving up the post-quantum key exchange is weaker, and leaves the loop. Not built. |
| **Meet every member of the twelve nearest groups beforehand** | Taken. A real failover is spared its handshakes too. |

A station makes these one at a time, follows changes of membership, and tries again every 15 s. Our first version only spaced them by 50 ms,
and on 5 cores a busy start-up then had 34 and 77 failed dials among 5,000. A plain cluster [now does the same](station-cpu.md#six-cores).

`gridline bench --profile city --seconds 8 --seed 7`, with the logging, two runs of each but the plain one. Other work kept the machine's load
at 80 to 190, and was free to use the same cores, so trust the counts of dials more than the rest:

| | dials in the first 3 s | of which failed | unsaved | answer p99, ms |
|---|---|---|---|---|
| under `taskset -c 20-31`: TLS before | 5,734, 5,850 | 1,861, 319 | 95%, 79% | endless, 5,370 |
| TLS after | 352, 459 | 0, 0 | 33%, 5.5% | endless, 2,910 |
| plain | 6,426 | 0 | 14% | 2,740 |
| all 32 cores: TLS before | 140, 323 | 0, 0 | 0, 0 | 545, 545 |
| TLS after (the second run is of 20 s) | 138, 134 | 0, 0 | 0, 0 | 576, 542 |

So twelve shared cores are too few with or without TLS, but TLS no longer turns that into a collapse. No answer was wrong in any run.
With all the cores, the earlier fix was enough in these runs, although one of them began a small storm (179 searches). The runs of 60 s have not been repeated.
The price is 13,500 connections made at start-up where there were 5,700, one to three seconds more before the cluster serves, and 0.4 GB, or 1 MB a station.
The dials that remain are for readings heard far from their home, and for searches in those groups.

## A hostile client

`experiments/hostile` has one token with the usual limits and every right but to administer. It ran beside
`gridline bench --stations 16 --seed 3 --seconds 12` (20 s for the first row), whose own clients are the others. Each row is one run, on a machine
with a load of 120 to 230 on 32 cores, so differences of tens of milliseconds mean nothing.

| `-attacks` | others' answers, p50 / p99 ms | their readings unsaved | cores that it cost |
|---|---|---|---|
| all but `crowding`, at once | 521 / 566 | 0 | gateways 1.6 |
| none | 507 / 515 | 0 | in all 0.38: gateways 0.06, mergers 0.06, busiest station 0.02 |
| `queries -kind 0`, 9,000 edges in a few cells | 509 / 527 | 0 | gateways 1.8 |
| `queries -kind 1`, every cell on the border | 511 / 550 | 0 | gateways 1.4 |
| `queries -kind 2`, exact hours | 508 / 519 | 0 | gateways 0.3, coordinators 0.3 |
| `queries -kind 3`, exact seconds | 518 / 529 | 0 | mergers 0.17, coordinators 0.6 |
| `subscribers` | 518 / 542 | 0 | gateways 0.3 |
| `bodies` | 507 / 518 | 0 | busiest station 0.02 |
| `crowding` | 511 / 525 | 0 | busiest station 0.04 |
| **without limits** (`-root`): `queries -kind 3` | 534 / 552 | 0 | mergers 0.84, coordinators 1.8 |
| **without limits**: `crowding,bodies` | 542 / 896 | 0.5% | busiest station 0.92 |

Every window was complete in every run. No answer was wrong, except that `crowding` adds real readings of which the checker knows nothing.

We had feared for the mergers, and it was the gateways that paid: a query that is refused for its cost has been checked first, and a
Parquet export is few bytes for much work, so a limit on bytes hardly held it. Checking areas now gets a quarter of a core, and an exported
answer counts as 300 bytes. That halved the gateways' cores under `-kind 0`, to 0.9 for the two, in a run so short that saved-up credit counts.
Under everything at once they still took 1.5, spread over lists, metrics and checks, and others' answers took 509 / 526 ms.

The weights in a query's cost come from arithmetic, and were not fitted. We tried the attack on `city` once, but on so busy a machine that
the run without it was the worse of the two. So the limits are shown to hold in a town only.

A fast refusal invites the next request, and a station has one thread. So a client over its rate is made to wait, and is refused only
after a second. With its connections limited too, even its refusals have a rate.

## How long a vehicle's id stays

One reading with an unusual id, and a search of every file each second, in a city of four stations with the usual horizon of 60 s:

| | gone after |
|---|---|
| idle | 73 s |
| with 8,000 readings a second | 73 s |
| one of its group killed at once: from the other two | 75 s |
| from the station that took the dead one's place, and was sent the log after 33 s | 109 s |
| from the dead one | 12 s after it was started again |

What is beyond the horizon is the wait for the frames' sync, for the log's segment to end, and for its file to be used again.
With a horizon of 4 s, as in the test, it was 17 to 21 s in all.

## The OpenAPI document

Schemathesis found little at first, because random coordinates are never a polygon, and so every query was refused before its other
fields mattered. `.ci/schemathesis_hooks.py` mends most areas. Its one real finding was that the API takes `null` for a member that may be
left out, which the document did not say. `"window_s": 5.0`, which JSON Schema calls an integer, was refused by Go's decoder and is now taken.
The last run, `.ci/schemathesis --max-examples 200`, passed all of 4,240 cases.
