# A ranking, maps, signing in and an audit log

An office could not see its worst streets, put figures on its own map, sign in as it does everywhere else, or learn who had changed what.
Options without figures were reasoned about, and not built.

## What is worst

The dashboard ranked raw speeds, so a street with a limit of 30 always looked worse than a motorway that crawled at 40.

| figure over the limit | |
|---|---|
| The median | Not every query has one, and its band makes the order uncertain. |
| The mean | It is exact, and every query has it. But streets are weighed by distance, and one where three vehicles in four stand while the rest drive at the limit has a mean at the limit. |
| **The mean, times the share that moves if it is by distance** | That street gets 0.25. Among moving readings the mean by distance is at least that by time, so the product never overstates a jam. |

Standstills all get 0. One car at a red light is a standstill too, so they are ordered by their vehicles.

## Ranking a million

An index kept up as answers arrive would tax the main job even when nobody looks. So a request surveys the newest answers, 500 for each hold of the gateway's lock,
and requests share a survey for nine times as long as it took. The few that are shown are read again, so a jam that has cleared is never shown.

`go test ./internal/gateway/httpapi -run - -bench Ranking`, one run on a busy machine, over HTTP but for the survey. The wait is that of a goroutine that takes the lock every millisecond, as live answers do.

| | 100,000 | a million | p99 wait at a million |
|---|---|---|---|
| a survey | 37 ms | 362 ms | 0.11 ms |
| the worst 20, asked without pause | 2.4 ms | 16 ms | 0.01 ms |
| all newest answers | 0.21 s | 2.2 s | 0.11 ms |
| the same as GeoJSON | 0.48 s | 4.8 s | 0.08 ms |

We guessed that letting go of the lock between chunks was enough. The wait was then 1.2 ms, which is about when Go's mutex stops letting a running goroutine go first.
Yielding after each chunk brought it to 0.11 ms, and a survey of a million went from 349 to 362 ms. The delay of real answers beside a ranking was not measured at a million.

## Signing in

| option | |
|---|---|
| A trusted proxy's header | The page could no longer move between gateways, and the office would need another server. |
| The provider's own tokens as bearers | They last minutes, so a provider that is down would soon stop every page, and a gateway that restarts would need its keys. |
| Signed cookies | They need a shared key and a defence against other sites' requests, and cannot be revoked. |
| **An ordinary token that expires** | Rights, limits, ownership, revocation and failover exist already. Its record goes to no station. |

Gateways keep nothing between the two steps, not even the provider's keys. That costs three more requests for each sign-in, and leaves no cache to go stale.

## The audit log

| option | |
|---|---|
| A gateway logs each request | To miss nothing it must write before and after, which makes three commits of one. A retry at another gateway is logged twice. |
| Files in the store of history | A bucket that is down would stop the revocation of a token, or lose its entry. |
| **The leader writes it with the change** | No further commit, and it knows what really changed. Imports, which the leader does not make, send it a note first. |

An import's entries at first named all its queries. A review worked out that a year of 3,200 streets, in 3,400 requests, would write four times what the log keeps. They now name 20.

Retention is by size. A limit in days would let one wrong clock empty the log, and the size has to be bounded anyway, since a new leader loads it all.
