# Deleting the Raft core

For a while stations had two cores: Raft, and [the pair](the-pair.md) behind a setting. **The last commit with both is 5dd6f33f, tagged `last-raft`.**
The entries on leases, successors, fencing, witnesses and lost disks describe that code.

## The problem

Two cores made stations, coordinators and the platform 4,800 lines larger than the release that they were meant to simplify. CI ran the tests on real processes twice.
And the later graces would have had to be written for both.

| option | |
|---|---|
| Keep Raft as a fallback for one release | Its open bugs and its forcing commands would stay, and a cluster cannot change between the two, so nobody could fall back. |
| Delete the station, and leave its rows and messages | Quick, but a group's row would keep 36 fields, of which pairs use eight. |
| **Delete all that pairs do not reach** | Chosen. The readers of old logs and rows live on in the upgrade alone. |

## What went

Lines of Go, with comments and blank ones, without tests or the lab. Nothing was squeezed, or moved out of the count.

| | `station`, `coordinator`, `platform` | the whole product |
|---|--:|--:|
| 0.7.0, 43cfbc69 | 39,166 | 84,217 |
| Both cores, 5dd6f33f | 43,970 | 95,942 |
| The Raft station: its replica, ledger, proposer and transfers | −9,999 | −10,168 |
| Grantors, leases, signed notes, jumps, forks, voiding, successors, the placement in rings, `replace-group` | −3,622 | −4,374 |
| Left | 30,349 | 81,400 |
| **Against 0.7.0** | **−8,817** | **−2,817** |

Read those with care:

- The first column leaves out `model/epoch`, 535 lines that belong to the new core, and about 730 lines of the old one in the view, the API and the mergers.
- It includes the removal of saved views and of the coordinators' witnesses, which came earlier.
- The second column also has all else that was added since 0.7.0, such as the reading of users' files.
- Neither has the upgrade of old folders, which is a cost of the new core. It adds 1,462 lines to the first column and 1,913 to the second, **which leaves −7,355 and −904.**
- Nor do they have the later graces, the archive, or later mends of the pair. With those, the two columns were soon at 34,640 and 94,485.

`deadcode` found almost nothing once the station was gone, since message handlers and methods of rows still called each other. Deleting the fields first, and following the compiler, found the rest.
A last pass listed the fields that no code writes, or none reads.

## What stayed, against our guess

- **The mergers' stamps, `Durable` and `doubtsDisks`.** They looked like witnesses. But a close from disks alone needs them to notice old copies.
- **The Raft library.** The coordinators use its types to read etcd's log.
- **The mergers' handling of disputed seconds.** Masks use it.
- **Several frames for one second, and `.disputed` files of history.** Users have stored those.

Stations of a large city no longer get the rows of a sample of distant groups, which only grantors needed.
The planner now takes a backup or a spare to cost 0.3 of a writer's CPU for each reading, where a follower cost 0.75.

## The tests on real processes

They ran on three cores of a busy machine. `gridline-lab faults` injected each of its 124 faults once, at 64bf53ac with seeds 901 to 912, and no promise was broken.
Of the 22 aimed faults of `review`, all but `flood` were run, and 18 held at once. These did not, or had assumed Raft:

| test | what it showed |
|---|---|
| The Kafka source, with a first grace of 90 s, while all stations restart | 23,600 of 565,500 readings were not counted. A close ends the grace of all seconds up to the next epoch, where Raft kept them open. |
| The alert for a stopped group | Two deaths some seconds apart no longer stop a group. It takes two together. |
| A second in doubt must end up empty | A writer without a backup still logs readings, and the close keeps them. The count must now equal the resends that are `saved`. |
| `twins_of_a_group` | All three empty twins get their names, so the group waits for `autonomy_s`, and its past may be `incomplete`. Raft admitted only one. |
| `empty_each_in_turn` | 252 resends never settled. None was left once an emptied member copied the log that answers them. |
| `overload` | Stations with uplinks of 1 Mbit/s still shed 106 readings some 14 s after the fault, where the check allows 8 s. `observed` said so. Why they did is not known. |
| The planted bug of a skipped sync | It is still caught, but only after all 30 blackouts, which took 13 minutes. |
