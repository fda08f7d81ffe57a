# A proxy's refusal of a commit cost a delivery attempt

**Found by** a model tester, by reading. Against a mock broker, one 403 without `Tiller-Cluster-Id` made the Python and the TypeScript
worker nack a message whose handler had succeeded. On its last attempt, that dead-letters the message or parks its key.

**Cause.** A run took a proxy's 400 or 403 as the broker's refusal of the commit's content. After a proxy's 401 it let the lease expire.

**Fix.** A run retries these three until the commit's timeout. A run of several messages is still bisected first after a 400 or 403.

**Considered, not built.** Releasing the message without counting an attempt. A firewall that always refuses one body would then make
the handler run for ever and block its key. So a refusal that lasts for the whole timeout is still nacked, and a 413 at once.

**Cost.** Such a lasting refusal takes `send_timeout` per attempt, and reaches `on_error` only then.

**Tests.** The three tests with "proxy" in their names, in `test_worker.py` and in `worker.test.js`.
