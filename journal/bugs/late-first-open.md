# A late copy of a first open created a deleted producer again

**Found by** a model tester, who repeated a raw HTTP open after the name's deletion.

**Cause.** An open without a ticket [is conditional](late-http-open-and-redrive.md) only for a name that exists, and a deleted name leaves no row.

**Partial fix.** A leader remembers the last 1,024 names that it has deleted, and the open of such a name needs a ticket. A new leader knows none.

| Option | Assessment |
|---|---|
| Require a ticket on every shard that has ever deleted a name | It is durable, but every first open of a raw caller could get 428, and all would after a restore. |
| List the names in the shard's row | Every log entry writes that row. |
| Keep a row for a deleted name | A leader of 0.5.1 would take it for a producer. |

**Cost.** A raw caller that opens a name which it has deleted must follow `retry_url`, as it did for the deletion.

**Tests.** `ProducerTest.copyOfAFirstOpenDoesNotCreateADeletedNameAgain`. The test after it, with a failover, is expected to fail.
