# Alerts

## What counts as a breach

A rule that compares the reported value with its threshold fires on sketch error: at an epsilon of 0.05, a true median just
above the threshold can be reported below it. Each answer has a band that holds the exact value, so there are
three verdicts: surely beyond, surely not, and unknown. Only the first can raise an alert.

The choice left is what "unknown" does to an alert that is firing. Resolving it makes the alert flap whenever the truth is
near the threshold, which is where every jam ends. It now resolves nothing, so the band is the hysteresis. The price is that
an alert can outlast its jam while the band lies across the threshold; a smaller epsilon shortens that.

Missing data is handled the same way, and has an alert of its own. An empty road that was observed is not missing data: it is known, and it ends a jam.

## Windows that were not observed

While a group of stations is down nothing can be saved, and afterwards those seconds are `empty`. A rule took that for an empty road and
resolved its jam. Answers now say what share was `observed`, and the question was how much is enough. This was decided by argument.

| threshold | against |
|---|---|
| exactly 1 | One refused second would keep a rule on an hour's window from resolving for an hour. |
| 0.5 | An area is often split between two groups. If the jam is in the half that went dark, the other half resolves it. |
| 0.9, and anything less is missing data | A few lost seconds in a short window would raise `GridlineNoData`, although most of the traffic was seen. |

So there are two. Resolving, and saying `no_traffic`, need 0.9. A percentile from at least half a window is treated like a band across the
threshold: it resolves nothing and raises nothing. Below half, the window is missing data.

A breach counts however little was observed. Slow readings that were saved are evidence, and a crowd that overloads a station is when a
jam is likeliest. The price is that a rule can fire on a part of its area. And a jam that lies wholly in an unobserved tenth can still be resolved.

## Who judges

This section and the next are the design up to 0.9.0. [One owner](one-owner-for-alerts.md) has replaced it.

| | for | against |
|---|---|---|
| the leading coordinator | one sender | it would need the answers, and alerts would stop with the coordinators |
| one gateway for each rule, by lease | one sender, mostly | silent for a lease after a crash, and for good with no coordinator; a hand-over still repeats |
| every gateway | nothing to fail over | each notice comes once from each gateway |

This was decided by argument, not by measurement. Receivers must cope with repeats in any case, since a webhook that times
out may have been delivered. So every gateway judges, as a pair of Prometheus servers does, and an alert's id is a hash
of the rule and of the window in which the trouble began, which they agree on without talking.

A fresh gateway can go over only five minutes of answers, which is less than a long jam. It would take the jam for a new
one, or with a longer hold time not fire at all. So a rule's state is saved with the coordinators when it starts or stops
firing, and every two minutes of a hold. That is off the path of judging: with no coordinator, alerts go on unsaved.

## Once, for a receiver that drops no repeats

A chat channel got each alert from both gateways, and again every minute. This too was decided by argument.

| | for | against |
|---|---|---|
| gateways wait in the order of their names, and the one that posts leaves a receipt | one write, after the post | while the first gateway is down every alert is late, by more than a post may take |
| the first to claim a notification at the coordinators posts it, and leaves a receipt | no delay whichever gateway is down | two writes; with no coordinator a wait of 2 s, and then repeats |

We chose claims. They only ever suppress a repeat: a gateway that cannot claim posts, and so does one that has waited 15 s for a receipt.
A claim has no expiry time, so no clocks are compared. The repeat each minute stays, and the receipt stops it; a gateway that restarts thereby sends what nobody had delivered.

## Tried against Alertmanager

Alertmanager 0.25.0, a four-station cluster, and a feed that could be made to crawl:

| step | Alertmanager's active alerts |
|---|---|
| traffic slows | `GridlineSpeed` |
| the leading coordinator and both gateways killed in turn, and the gateways restarted | the same one, with the same id and start |
| both mergers killed for 22 s | that one, and `GridlineNoData` |
| mergers back, traffic moving | none |

The third step showed the one fault: the two gateways disagreed by 12 s on when the data had gone missing, because one had
restarted and took what it could not recall for an outage. See [ordered-streams.md](ordered-streams.md). They can still
disagree when one got an `ok` and the other an `incomplete`; an episode then has two ids, and Alertmanager, which goes by labels, one alert.

## Where webhooks may go

A prefix compared as text lets `http://ops` allow `http://ops.evil.test` and `http://ops@evil.test`, and lets `/hooks` allow
`/hooks/../admin`. Scheme, host and whole path segments are compared instead, paths that a server might read differently are
refused, and redirects are not followed. Each gateway checks again at delivery, so narrowing the list takes effect on old rules.
