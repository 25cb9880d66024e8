# A power cut on separate machines

**The test.** 40 machines with 400 stations, 7 for the centre and 8 for senders, under the `crash` profile's load. At the surge's peak every machine but the senders' lost power.
About 12 s later they were started again, except two station machines (5%) and one coordinator, which stayed silent. The aim was 99% of readings saved and short windows complete within 20 s of the restart.

| run | commit | a coordinator leads | 99% of readings saved | all windows of up to 10 s complete | checked, wrong |
|---|---|---|---|---|---|
| [no zones](measurements/machines/blackout-40.json) | `18af4b3` | 39 s | about 57 s | never: 85% | 2,068, 0 |
| [four zones, both machines in one](measurements/machines/blackout-40-zones.json) | `b7783b6` | 7 s | **19 s** | **28 s** | 1,877, 0 |

Each is one run, and both reports say void, since a fifth of all readings fell in the outage. The aim for readings was met in the second run, and that for windows was missed: a 10 s window
cannot be complete until 10 s after its last group has started its successor log. Longer windows that reach back into the seconds in doubt stay `incomplete`, as they should.

In the second run the first successor started 12 s after the restart. A coordinator led after 7 s, and 5 s more passed before it stopped the logs that waited for a silent station. Those two waits are what to shorten next.

## What it found

Tests on one machine had shown none of these.

- **Two coordinators resumed eight times in a row.** One started etcd while the other was still copying its database. It took the other for a member that was waiting for it, and left Raft again.
  A database of 5,000 queries takes long enough to copy; the tests' did not. `TestTwoMembersResumeAlthoughCopyingTakesLongerThanAnElection` fails without the fix.
- **Two dead machines can hold two members of one group.** At least six groups of 400 were hit in the first run, and those wait for `replace-group`. That is the limit of three copies.
  Give machines that share a power supply the same `--zone`, and no group has two members among them.
- **7,224 readings were told `early`** in the second run, though their stamps were right. The likely cause is that a busy station read its peers' messages seconds late, and took their clocks to be slow.
  We did not reproduce it. A station now says `early` only if its own clock agrees, and otherwise `unknown`.
