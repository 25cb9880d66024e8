# A host that is starved of CPU

## The problem

In a virtual machine whose host took its cores away for long stretches, pairs left 2% and 28% of `cellular` unsaved, where 0.7.0's worst was 0.4%. The starvation differed between those runs, and no logs were kept.

[starve.py](../experiments/starved-hosts/starve.py) repeats it from a seed. *Stops* freezes an eighth of the nodes at a time, for about 200 ms after about 250.
*Spins* takes each real core for about 70 ms after about 80, from the senders too. Under those, 0.7.0 also lost 0.5 to 3%, and under harsher spins 11%, against the pair's 16%.
So most of that gap was probably the host's. But the pair did lose more, for three reasons.

## The causes

**Stations shed their usual load for waits that others caused,** as 0.7.0 did. One that uses a hundredth of a core gets it no sooner by shedding. And its readings come in heaps between its turns, which passed for a surge.
A *light* station, with under a tenth of a core, now sheds nothing while its demand over five rounds is within its first limit, unless rounds keep waiting 1.5 s.

**A stand-in sealed without its home.** A log line for each late batch showed that the largest part, in one run nearly half, came from a group's own station, well after another had taken over as the writer.
As the writer, a home that pauses delays the seal. As a router it was waited for 150 ms, and only after three regular seconds. A writer now waits up to 450 ms after the grace for a home that has not answered the last round's ping, once.

**A new writer took a part of a second for its group's usual load,** or nothing after a hand-over. It now goes by the last frame. That was not measured by itself.

The first guess was that switches feed on each other, or end in closes. No epoch was fenced in any run, and there were one to three switches for each group.

## What each gained

`cellular` with 100 stations and 1,000 queries for 35 s, on five cores of a busy machine, one run of each. The figures are the percentage unsaved, and the thousands that were late and shed.

| | stops, seed 2 | stops, seed 3 | spins, seed 2 | spins, seed 3 |
|---|---|---|---|---|
| 0.7.0 | 0.98: 149, 23 | 1.45: 169, 84 | 2.85: 145, 353 | 1.69: 74, 221 |
| The pair, with the last frame's load | 1.81: 200, 116 | 1.49: 183, 77 | 3.22: 191, 373 | 3.10: 282, 261 |
| and light stations | 1.29: 210, 16 | 1.37: 166, 74 | 1.05: 147, 37 | 1.76: 279, 29 |
| **and the wait for the home** | 1.12: 178, 18 | 1.15: 188, 13 | 0.30: 31, 21 | 0.94: 88, 76 |

The simulation is less noisy: `go test ./internal/station -run NONE -bench AStarvedHost`. These are percentages over ten seeds, and the p99 of frames.

| | 200 ms off after 250: late, shed | 300 ms off after 3 s: late, shed | its p99, ms |
|---|---|---|---|
| Before | 0.97, 0.76 | 0.90, 0.05 | 1,287 |
| Light stations | 0.98, 0.14 | 0.80, 0.02 | 1,205 |
| and a wait of 300 ms | 0.57, 0.12 | 0.45, 0 | 1,046 |
| **of 450 ms** | 0.70, 0.07 | 0.26, 0 | 1,186 |
| of 700 ms | 0.46, 0.13 | 0.23, 0 | 1,215 |

With 700 ms, a station's silent death would delay one answer beyond 1.2 s.

## What it costs

A silent death now delays one second's answers to about 960 ms.

Where another program takes a simulated core for 1.1 s in every 1.3, 98% are saved in place of 82%, but the slowest frame takes 4.2 to 5.5 s in place of 2.6.

A true overload did not get worse, as far as such noisy runs show. With 40 stations on one core and a tenfold peak, these many thousands were saved each second at the peak and in the 20 s after it, of 200:
140 and 66, 193 and 193, 147 and 88 before; 183 and 104, 147 and 183, 229 and 105 after. All six runs were void, and only two had recovered by their end.

## What is left

A station in a surge is not light, and still takes its stops for a shortage. A `stadium` of 24 stations, stopped for about 100 ms after 300, left 0 to 48% unsaved in ten runs of the pair, and 0.2, 7 and 20% in three of 0.7.0.

An answer of 1.57 s in `crash`, on the same kind of host, was not traced. With 30 stations the slowest answers took 659, 946 and 978 ms when undisturbed. With stops of about 60 ms each second they took 1,950 and 1,100 ms, and with 0.7.0 2,570 and 1,110. In the second of those the pair shed 30% and 0.7.0 2%; other work kept the cores full, which counts as a shortage in a surge.

## Overload at full size

`bench --profile overload --seconds 45` was run three times at 40626d91, alternating with 0.7.0. The host was disturbed, and our limit of 140 s a run was too short: five of the six gave no report, so there is no comparison.
The sixth, with pairs on a quiet host, had no wrong answer, but is void. Of its windows 95% were complete before the peak, 6% during it, and 2% after it, when 1.47 M of 2 M readings a second were saved. That is not traced.
