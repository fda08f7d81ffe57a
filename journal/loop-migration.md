# Moving a shard between event loops

**Problem.** A shard keeps its loop until the process ends. At 240,000 commits/s, one broker's four loops used 66, 92, 92 and 27% of a core, so two
saturated while another was nearly idle.

**State.** `loop-migration.patch` applies to ca894159. It is an unfinished prototype: no result of its tests and no measurement of its effect is recorded.

**Design.** A shard's tasks go through a `ShardLoop`, whose owner can change. `LoopBalancer` samples the loops and `LoopPlanner` chooses a move. A leader keeps
its term, stops its service, and starts another on the new loop once every entry of the old one is applied. A replica that is damaged or splitting does not move.

**What remains.** Run its tests and the simulator, measure the stall of a move and the loops' shares, and derive the number of shards per broker from the number of loops.
