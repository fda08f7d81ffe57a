# The Python client failed under eventlet

**Found by** a tester (a model).

**Symptom.** After `eventlet.monkey_patch()`, `close` raised `AttributeError`. Each reuse of a connection failed too, and was retried on a new one.

**Cause.** The check of an idle connection used `select.poll` on every platform but Windows, and eventlet removes that function.

**Fix.** It uses `select.select` wherever `poll` is missing. Closing a pool no longer checks its connections.

**Cost.** None.

**Test.** `test_works_without_poll_as_under_eventlet` in `test_failover.py`.
