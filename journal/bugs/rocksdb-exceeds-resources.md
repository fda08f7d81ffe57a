# Two RocksDB options exceeded the machine's resources

| Symptom | Cause | Fix |
|---|---|---|
| Under `ulimit -n 1024`, a store of 5 MB with 1,100 blob files failed every start. | `max_open_files` was 4,096 whatever the limit. | It is at most a quarter of the limit, which is half of what clients leave. |
| A store that was reopened after damage never resumed after a full disk. | It opened with a write buffer of 64 GiB, so that no flush could split the repeated batches. RocksDB requires the size at opening to be free before it resumes. | It opens with the normal size, and raises it with `setOptions` only while the batches are repeated. |

## Test

`DescriptorLimitTest` reads a store in a process with fewer descriptors than files. `ReopenedStoreTest` fills and frees a volume
under a reopened store, which without the fix still refuses writes after a minute.
