# Forced recovery

## Problem

No command resumed a shard that had lost two disks. Operators started brokers on copies instead, and the brokers tried to repair the lost
history while serving, from bounded evidence. Each such repair left another case that lost or repeated outputs. Offline, all rows of all shards
are evidence, nothing changes meanwhile, and a new cluster ID excludes whatever returns later.

## Options

All but the chosen ones were only reasoned about.

| Question | Option | Verdict |
|---|---|---|
| Where to repair | Force a new quorum in place | Needs the online repairs, and a lost broker can return |
| | **Write a backup and restore it** | One path assigns IDs, secrets and counters. It copies all data twice. |
| A source is behind | Move its pending records above the watermarks | Holds name the old positions, so every message row needs rewriting, and every pending record repeats |
| | **Leave them, raise only the next position, and delete a watermark of a lost leader** | A watermark of a known leader still removes duplicates |
| Its prepares | Drop all | Repeats every commit of the last 100 ms, even from an intact disk |
| | **Keep those of its last leader** | Only a later leader drops a prepare, and its query leaves a fence, which deletes the watermark |
| A split's child is lost | Let the parent keep the range | Holds name the child's start key, and no shard would answer for it. A later split at that key would meet old watermarks. |
| | **Cut the child from the parent's rows** | Needs the inherited rows of a split once more |
| A gap in a key of the deferred replica | Drop the messages before it too, which were consumed | They can be hours old, and their commits are lost |
| | **Renumber** | They are delivered again |
| What to list | The queues of shards with evidence | A copy without any transfer leaves no evidence |
| | **Every shard without a majority, and all shards once a majority is contradicted** | Lists more than is lost |

## In place

Through a backup, two lost disks among 200 brokers mean copying every byte twice. Only the last option was built.

| Option | Verdict |
|---|---|
| The catalog carries the repairs, and each leader applies them | Brings back the online repairs. |
| The command acts as a leader, and appends a repair entry to every survivor's log | A shard with a lost voter still needs a new membership and a vouch, which the restart rule's model does not cover. |
| Give each replica the rows in which it differs from the chosen one | Writes to every shard, and must rewrite lists whose values are in the WAL. |
| **Leave a shard untouched, or rebuild it whole** | An untouched shard sees a power loss, and a rebuilt one a restore. Raft needs no new rule. A shard that lost only one replica is copied too. |

- Only a shard that was rolled back needs a new secret and higher counters. The restore rewrites all shards because all of them are.
- One incomplete survivor made every shard recount its queues, which would have rebuilt them all. The parts of a queue need only agree with each other.
- Changing the directories in the same command would leave two cluster IDs after an interruption, which no second survey accepts. The files are therefore written first,
  and `apply-recovery` repeats from them. It also runs on each broker's own machine.
- An empty broker at a lost address joined the returning old disk's cluster, which lists that address. The procedure now sets `cluster-id`.

In one run on an overloaded machine, two of six brokers were lost. The two largest of 18 backlogs were in intact shards, and 6 of 18 shards were kept.

| Form | Written | Time |
|---|---|---|
| Through a backup, before its restore | 1,247 MiB | 32 s |
| In place | 191 MiB | 16 s, and 20 s to apply it to four directories in turn |

All 628,000 messages then arrived whole and in order. A broker's WAL and small tables are still read, one directory after the other.

## Wrong guesses

- A fence above the source's epoch seemed enough to find dropped prepares. It is not: the survivor can have the new leader's first entry, and
  so its epoch, but not the entry that drops the prepare.
- The log seemed enough to tell an old `INCOMPLETE` replica from a new one. A survivor that runs on beside busy shards releases those entries.
- The children of a split in an uncommitted tail first counted as shards of their own. A deposed leader's split would then have replaced the
  true parent's rows. They now compete as their parent.

## Results

One run each of the process tests, with four of them sharing four cores. Six pipelines have 200 messages in flight.

| Fault | Saved | Lost | Repeated | Unlisted loss or repeat |
|---|---|---|---|---|
| One of three disks erased, and the others killed | 3,241 | 0 | 0 | None; nothing was listed |
| Two of three disks erased | 5,777 | 161 | 0 | None |
| Two of five erased, with two of three controller replicas | 4,596 | 28 | 0 | None |
| Five copies 2 s apart, with the load running on after the last | 23,677 | 7,313 | 0 | None |

Single runs on four cores of a shared machine, with all brokers killed under load:

| Directories | Result |
|---|---|
| One broker with a backlog of 828,808 messages; a heap of 256 MiB | A backup of 2.1 GB in 13 s, with 354 MB resident. The new cluster delivered that many messages. |
| Each of three brokers alone, at 8,000 commits/s and 2 s after three split commands | Every cluster drained to counts of 0, with no error in its logs. |
| One of three brokers of release 0.3, at 3,000 sends/s | Three of ten shards were `INCOMPLETE` and started empty; 35,580 states were exported. |

Of 26 mutations of the rules, the unit tests caught 25 at first. The other one, an incomplete replica that is the newest of a majority, got its test.
Without the repair of gaps, all three process tests that lose data fail.

**Two faults that only real directories showed.** A model tester found both in the search for queues that only the shards know, which took every queue row as one.
A topic has such a row, so it was replaced by a queue. A split writes one for the ID that contains its key, even if that ID is unused. The invented queues then raised the last
queue number so far that the recovered cluster could create no queue. The search now looks up topics too, and needs a stored message or a key's row.
