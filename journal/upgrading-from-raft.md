# Upgrading from Raft

## The problem

Six releases kept readings in Raft logs, and the pair has replaced that code. A station synced its frames every 20 s, so up to that much of the saved readings is only in the logs.
One disk cannot say what they hold: its copy may lack committed entries, or end in a deposed leader's. Nor do entries say what was saved. They hold every reading that was offered, and the
ledger refused some, by its transfers and leases at that point.

## The options

| | why not |
|---|---|
| Keep Raft until the old logs have drained. | `replica` with its write-ahead log is 5,100 lines, and the ledger 1,600. It would also need the witnesses and grantors. |
| A command that converts all folders offline. | It needs all of a group's disks on one machine. |
| Ask for a clean stop. | No release has one that seals and syncs, and a killed cluster must open too. |
| Make each old log an epoch, and close it as any other. | The evidence differs: no process, machine or folder id was recorded, and a log may have two voters or four. An epoch also has one frame a second, and a stopped log shares seconds with its successor. Each would have been a case in the model-checked close. |
| Chain the old frames, as was first planned. | Members would have to agree on one frame for each second of the retention, after reading about 200 MB each at 5,000 readings a second. With a member away, the whole hour would have no record. |
| **Close old logs beside the epochs, and leave their frames unchained.** | Chosen. It takes about 1,900 lines, and the protocol is unchanged. For one retention, a stolen member or former member can forge its own groups' old frames, much as before the upgrade. |

The lines are counted. The other options were reasoned about, and not built.

## Decisions within it

- **Where the old time ends.** Clocks alone would do for a true stop, but not if an operator upgrades the coordinators while old stations still save. So a group begins only when all but one
  of its old voters have reported, and those of its borrowers. The price is that a group with two stations down waits for one, as it did under Raft.
- **Old logs make frames for the whole stop.** To call those seconds empty in the row, as after a close, would lose readings: a transfer had no end, so a borrower can have saved in a second after its home's last.
  The home therefore goes on naming the borrower until its own first epoch.
- **An offer in flight needs no second log.** Mergers count lent slots as empty if the borrower's frame lacks them. An old second can have further, empty frames, from which that would be a false conclusion.
  All of those are unobserved, so the rule is not applied to an unobserved frame, unless the upgrade made it. A slot that was in flight while its borrower was unobserved thus stays `incomplete`.
- **Who must reply is read from the best copy,** and not from the row. A successor's row names the dead member that it left out, and would wait for it.
- **Format 1 is read too,** although the five releases after it refused it. Its ledger differs in one rule and a few names, and its frames only in not being compressed.

## What was checked

All ran on three cores of a busy machine. The old programs were killed under load while a cell was split, most of them soon after one station had died and another had restarted.
Every second's count was then held against what its senders had been told, and the last 30 s were sent again.

| | result |
|---|---|
| Each of the six stored folders, with each of: a station away, an empty disk, a truncated log, five crashes, a stop of 50 minutes, an empty coordinator | 36 of 36 whole |
| Each release with 16 stations and 20,000 readings a second; 0.7.0 with 98 stations | whole; some resends came after the horizon |
| Folders of the last commit with both cores, under Raft and as pairs | whole, once `replication` was taken out of the city file and its copy |
| `up --tls` of each release, with four stations | healthy 5 to 6 s after the start, and gave the same answer |
| `go test ./internal/upgrade/oldlog -seeds 10000`: one group through power cuts, lost messages, new leaders and bad disks | no status changed |
| Seven bugs planted for that simulation | six found. Deleting a log before its frames were synced was found once syncs were made slow. |

Nodes on separate machines were not tried. No stored folder has a void or disputed span, or a group that an operator had replaced.

## Wrong guesses

- The first stored folders had no transfers. The planner lends only to a group that shares no member with the hot one, so five stations are too few. The script now fails if no cell is split.
- Formats 1 and 2 did not store that a station was drained. One that stays down shows as draining, so the upgrade step says to start it.
- Five larger runs failed on resends that were `expired` at an age of 40.x s, with a horizon of 40 s. The test had rounded the age down.
