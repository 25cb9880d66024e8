# A stated width, and send windows

**Problem.** Mergers [guessed at the link from delay](narrow-link.md): they probed its width, estimated its queue, adapted a rate for fetches, and did without the eastern groups.
Everything else that makes a frame late looked like a narrow link, so a machine that was short of CPU packed its frames and lost groups. A merger took over its partner's delays, so one slow link
hurt both. Nothing bounded the queue: 6 M readings a second on 12 Mbit/s lost a fifth of all windows in two runs of three. The design and its results are in [the plan](../docs/plan.md#a-narrow-link-to-the-centre).

## What the window counts

| option | |
|---|---|
| TCP's own unacknowledged bytes | It needs no message, and a merger's kernel acknowledges even when the merger has no core. But a proxy acknowledges too, and hides the link. Not built. |
| A fixed number of bytes | Frames range from 100 bytes to a megabyte. With 32 KB, 400 stations could queue 5 s of a link of 40 Mbit/s, and a busy station would wait a round trip for each 32 KB. Not built. |
| **Two frames, and none older than 750 ms** | It fits every group, and bounds the queue at two seconds' frames. A confirmation needs no room, so a wide link never waits for an acknowledgement. |

The age was first a second. The next speculative frame then just got in, which doubled the plain frames that had to drain.

**We first freed a window after 5 s,** in case an acknowledgement was lost. On a link too narrow for any form, the simulated queue then passed 6 s and kept growing. A group now sends a small `Blocked`
message in place of the frame, and the reply frees the window. The same message tells the merger of the shortage.

**We first turned to the partner whenever a window was full.** On a shared link that doubled the window, and hid the shortage for 20 s. A group now turns only when the partner's reply to `Blocked` overtakes
the frames, which cannot happen in a shared queue. That replaced claims and standby.

## Who changes the form

A station could do so alone, a round trip sooner. But then only the groups at the back of the queue would change, until the link was just full, and answers took 1.4 s. So a merger decides,
and takes all its groups along when over a sixteenth of them are short.

A window also runs out when either end has no core, and packing would make that worse. So a station whose own frames are late does not count the shortage, and a merger that has kept messages waiting ignores it.
Those are the only delays that are still measured, and they can only prevent a change.

## Recovering

A link that nobody stated is first offered three times what it carries. These are single runs of 64 stations on 6.4 Mbit/s, on a busy machine.

| | seconds until answers were on time |
|---|--:|
| The window alone | over 35 |
| With orders sent before the first packed frame, and frames kept through a broken connection | 32 |
| With the age at 750 ms | 30 |
| With fetches held back while many groups' frames wait | 13 |

We expected the queue to be the cost. It was the fetches: TCP lost so many packets that busy groups fell silent, and their frames were then fetched as well as delivered.

## The stumble

The dense run still stumbled once, about 35 s in, and we suspected fetches and the packer in turn. Counting the link's bytes showed that it was the other direction.
The coordinators recorded every log's commit index once a minute, and sent the rows to all stations at once, so acknowledgements waited behind them.
Groups now take turns, and p99 went from about 2 s (three runs) to 940 ms (one). That count also showed that a station's heartbeat takes 1 KB, as much as its panes. It has not been made smaller.

## Fetches

We tried letting each merger fetch for itself, which would delete the relay of replies. Latency was the same, but fetches took 56 Mbit in place of 31 in a minute of the dense run,
and a new query's first answer in `backhaul` had a p99 of 9.4 s in place of 4.9, one run each. The relay stays.

The rates of fetches are gone. A merger has only so many under way, each for so many bytes, and a late frame is fetched only if few others are late.

A station used to space its replies by the spare part of its stated uplink. It now sends one when nothing is queued for that peer. In the simulation, with live traffic at three loads:

| readings a second | slowest frame, spaced | not spaced | 90 s of history, spaced | not spaced |
|--:|--:|--:|--:|--:|
| 500 | 762 ms | 761 ms | 11 s | 9 s |
| 900 | 573 ms | 662 ms | 22 s | 19 s |
| 1,200 | 773 ms | 647 ms | over 30 s | 23 s |

The spacing by spare CPU stays, since no queue shows that. A follower that catches up already had such a window, and is unchanged.
