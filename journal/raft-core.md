# The Raft core

## Problem

A broker runs many groups over one WAL with one flush per batch, inside a deterministic simulator, and needs the rule in
`restart-rule.md`. That rule changes how votes and acknowledgements are counted, so it cannot be added around a library. The core
is our own: a state machine with no thread, clock or I/O.

## Decisions made by reasoning

The alternatives in this table were not built or measured.

| Decision | Alternative | Reason |
|---|---|---|
| The core calls the host to send and write | Returning a batch of pending work | The host already batches across groups; a list per group would be built and copied for nothing. |
| Each entry carries the previous entry's term | WAL records for truncation and snapshot installation | After a snapshot, replay cannot otherwise tell a divergent old suffix from a new one. A marker record can be lost in a crash right after the installation. |
| Only the term and the entries are written | Also the vote and the commit index | A restarted replica does not vote in its recovered term, and learns the commit index again. |
| Heartbeats are empty appends on every tick | A separate message carrying min(match, commit) | A rolled-back follower may hold other entries below its old match index. An empty append checks the log and detects lost requests. |
| A candidate requests votes while its term is flushed | Flush first | One flush less per failover. It does not lead before the flush. |
| A leader cannot remove itself | Self-removal | Transfer first; there is one path less. |
| A tombstone makes any deletion safe | Deleting only on a proven removal | A delayed delete command can arrive after the replica was added again. |

Not persisting the commit index had a cost that was not foreseen. After a full restart, a leader may need the acknowledgement of
a follower that needs a snapshot, and that follower cannot accept the leader's old state because it holds the child of a later
split. `onCommitReported` lets such a follower advance the leader's commit index.

## Failover

After `kill -9` all followers see a connection reset at once. Staggering them by timer would cost 100 ms ticks, so the requests
order themselves: a replica with a better log, or an equal log and a lower ID, refuses the pre-vote and campaigns.

The table gives simulated time from the fault until a successor serves: 1,000 seeds, 1-3 ms per message, 2 ms per flush, one entry
in flight (`ElectionTest`). Each cell is p50 / p99 / maximum in ms.

| Version | Reset, 3 voters | Reset, 5 voters | Pause, 3 voters | Pause, 5 voters |
|---|---|---|---|---|
| Priority in the pre-vote only | 25 / 36 / 38 | 29 / 1,243 / 2,224 | 1,083 / 1,430 / 1,518 | 994 / 1,325 / 2,150 |
| Also in the vote: the candidate with priority starts over at once | 25 / 36 / 38 | 29 / 74 / 183 | 1,083 / 1,430 / 1,518 | 997 / 1,325 / 1,403 |
| The same, at most three times in a row | 25 / 36 / 38 | 29 / 62 / 72 | 1,083 / 1,430 / 1,518 | 996 / 1,323 / 1,403 |
| The same, without repeating the pre-vote (kept) | 25 / 36 / 38 | 29 / 36 / 66 | 1,083 / 1,430 / 1,518 | 995 / 1,323 / 1,403 |

- The guess that split votes would be rare with five voters was wrong: 43 of 1,000 failovers waited for a timeout.
- The second version livelocked. The simulation's liveness check found two replicas that had deposed each other through 7,700
  terms, since no random timeout separated them. The limit restores ordinary timeouts.
- The third version missed the test's p99 of 50 ms with five voters, and the limit was raised instead of the cause being found: a
  candidate that started over repeated the pre-vote that it had just won. The limit is 50 ms again.

## Simulation

`RaftSimulation` draws group size, limits, delays and fault weights from the seed and runs 400 actions. Seeds 1 to 300,000 pass, in
83 s on 12 shared cores.

| Event | Count | Event | Count |
|---|---|---|---|
| Crash | 6,307,421 | Snapshot installed | 1,348,204 |
| Full power loss | 450,622 | Log truncated | 390,196 |
| Rolled-back disk | 1,833,586 | Promotion | 149,895 |
| Empty disk | 2,442,895 | Removal | 249,970 |
| Unverified leader elected | 675,300 | Replica deleted | 75,812 |
| Non-voter elected | 312 | Leadership transfer | 375,479 |

It found two bugs, both of liveness: the livelock above and the tombstone wait in `restart-rule.md`. It also raised one alarm that
we attribute to the checker, which compared a follower's older membership with the number of copies of an entry. That check now
runs on the leader only.

The table above is from a version that installed a snapshot in one step, through a method that no broker called. The test replica
now does what a broker does: it leaves a tombstone, runs a stateless node during the transfer, which can be aborted, and then
constructs a new node. Seeds 1 to 300,000 pass with 1,400,945 snapshots installed and 16,260 aborted. Two failed on the way:

- Seed 43776 waited for ever with two `EMPTY` voters. The test replica lacked the broker's rule that a tombstone explains absent state.
- Seed 199372 was a bug. A group grew from one voter, and that voter later installed a snapshot from before the growth. As the
  only voter of that membership it verified itself. A log that is behind its tombstone no longer does.
