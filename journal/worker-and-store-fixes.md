# Five fixes of workers and the store that are not yet merged

`worker-and-store-fixes.patch` applies to 83016dc8. It has each fix with a test and a file for `journal/bugs`. No run of the whole test suite or
of the simulator is recorded for it, and nobody but its author has read it.

| Fault | Fix |
|---|---|
| A Node.js worker starts all synchronous handlers in one iteration of the event loop, so their leases expire | Commits and renewals leave between handlers |
| A Python `close` blocks the asyncio loop that its handlers need | The loop keeps running during the close |
| One deleted queue fails a worker's whole subscription | The shard serves the other queues |
| RocksDB opens more files than the process may | Its limit follows the process's |
| A store that was reopened after damage needs 64 GiB free to resume | A smaller write buffer |
