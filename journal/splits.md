# Applying a split

## Problem

A split turns one Raft group into two on three brokers that apply it at different times, or never.

## Decisions

The alternatives were rejected by reasoning.

- **The child starts from a durable checkpoint; the parent does not wait.** Starting the child from memory would remove its
  stall, but after a crash its WAL records would have no rows under them until the parent had applied the split again.
  In one broker's log, on an overloaded machine, seven splits were applied 80 to 630 ms after the controller's decision.
- **Hard state and checkpoint are separate records.** The parent's loop writes the child's checkpoint, while the child's loop
  may already run a replica without rows that has voted.
- **Messages for a child that is being created are held.** Answering them from a replica without rows would count that broker
  as an emptied disk.
- **A snapshot lists the recent splits.** A replica that skips one gives the child the verification that it would have
  inherited. Otherwise two replicas that skipped the same split are two emptied disks, and the child waits for an operator.
- **A broker-wide table reserves ranges.** The child's snapshot is refused until the stale parent has given up the range.

## Bugs that tests found

The leader did not announce the split's commit, so followers applied it with the next heartbeat, after the child's leader had
already asked for their votes. The child was without a leader for 588 ms of simulated time, and now for less than 100.

`tiller scenario hot-key` stalled for 2.5 s at its first split, in seven of seven runs. The likely cause was the checkpoint of about a
million small rows, which all had one route key and so were inserted in hash order. Replicas now checkpoint the shard twice before the
split is proposed, and such rows are written in order of allocation.
