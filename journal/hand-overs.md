# Hand-overs: moving a fraction of a cell without miscounting

**Problem.** The plan moves slots of a hot cell from one group to another while readings for them keep arriving, some twice and at
different stations. Two logs are involved, with no transaction between them. Either leader or the coordinator may die at any step,
and every station may hold another revision of the plan. A slot with two owners in one second doubles a reading. A slot with none
leaves windows incomplete for ever.

## Options

These were weighed by argument. Only the last was built.

| option | why not |
|---|---|
| The coordinator writes "from second S, slot X is B's" in etcd, and all obey | An owner that has not heard by S acknowledges readings that are no longer its own. Making it safe takes leases, and then ingest stops when the coordinators are down. |
| Any owner hands to any group | Ownership becomes a chain through groups that have nothing to do with the cell any more. A hearer with a stale guess must walk it, and so must a merger that misses a frame. One lost group breaks it. |
| Two-phase commit between the logs | It blocks in the same cases, with more steps. |
| **Loans: only the home lends, and a borrower only gives back** | Chosen. Everybody can compute a cell's home, and the home always knows who has what. The price: moving slots between borrowers takes two hand-overs. |

## How it works

The giver commits a `Gift`. Applying it picks the first second, above all that the giver has accepted or is next to seal, so no clock and no
view is trusted. The giver repeats an `Offer` until the taker has committed it, and then commits the `Receipt`. Transfers between two
groups are numbered and adopted in order, so the state for a peer is two counters and what is unconfirmed. If the taker has already
sealed the first second, it makes a further frame that declares those slots empty. That is true: nobody could have saved anything there.

Holding readings that are stamped ahead, in place of saving them at once, exists for the sake of this step. One vehicle with a clock
5 s fast would otherwise put off every hand-over by 5 s. As it is, a loan begins with the next second.

Hearers guess from the plan that it will, and are corrected by `NotMine`. A borrower's `NotMine` only sends the hearer to the home;
the home's carries all its loans. So one rule repairs a stale plan, a plan that is ahead of the owners, and a restart.

Two leaders with different revisions of the plan would lend and give back for ever. That miscounts nothing, but wastes a round each time,
so an offer carries the giver's revision and a taker with an older view leaves its loans alone.

## A group that is lost for good

The first idea was that the new epoch owns its home cells from the second that the operator names. **That is wrong.** The lost log held the
only list of its loans, and a borrower that has not heard yet goes on saving readings in them. The plan cannot stand in for the list,
since it says what was wanted and not what was done.

So the new epoch owns nothing until every other group has committed that it has met it, and has said from which second it is clear of the
old loans. That is one small entry in each log, once. A group that is itself new cannot know what its own lost epoch had borrowed, and
answers with its first second. Loans *to* the lost epoch are simple: their homes take them back from that first second.

Known limits:

- A new epoch waits for *all* groups. If another one is down too, it must come back or be replaced first.
- If a borrower hears late, all the home's cells stay incomplete up to the second that it names, not just the slots that it had.

## Evidence

- `go test ./internal/station/ledger`: 300 random histories of 400 steps with arbitrary gifts, offers and receipts that are repeated, reordered or
  lost, resends to every group and restarts from snapshots; 300 more in which groups are replaced. Frames must be disjoint, equal to what
  was acknowledged, and in the end whole.
- `go test ./internal/station`, in simulated time with 1 ms links: lending, moving between borrowers and giving back, begun at 12 points of
  the second under traffic. The new owner has the slots within 600 ms of the plan, every reading is saved, and every second is whole
  within 520 ms of its end. With a hearer that never sees the plan, every reading is still saved.
- Ten bugs were planted in the ledger by hand, one at a time, such as lending from the sealed second and adopting a transfer twice. The
  tests caught nine. The tenth (forgetting a loan that was given back to an epoch already lost) needs too rare a history, and now has a test of its own.
