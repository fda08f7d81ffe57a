# A Python client that was inherited through fork returned another key's state

**Found by** a model tester: one call, a fork into four children, and 50 reads of a different key in each.

**Cause.** The children shared the parent's idle connection, and read each other's responses. An inherited producer had no sender thread, so its
sends never ended. Restarting that thread would have been worse: two processes with one session give one sequence to two messages, and the second is dropped as a duplicate.

| Option | Assessment |
|---|---|
| Keep the sentence "create the client after any fork" | Celery and `gunicorn --preload` fork after the imports, so a module-level client is the normal case. |
| Reset everything in `os.register_at_fork` | A fork from C runs no hook, and under gevent the old greenlets would continue on the reset objects. |
| One value per process ID, and a transport that refuses other processes | Chosen. A child never touches the parent's objects, so it needs none of their locks. |

An anonymous producer reopens, since a new session has no relation to the old one. A named producer raises, because reopening would fence the parent.

**Checking the process ID when a request starts was not enough.** Under gevent, a greenlet that is inside a request continues in the child. With eight greenlets
reading and four forks, seven reads in children and three in the parent returned another key's state, and eight of the parent's reads waited 12 s for a response
that a child had taken. A fork hook now replaces the descriptors of those requests in the child, and the ID is checked again once a connection is acquired.
[A later fix](python-child-reports-unsent-sends.md) covers a fork from C, which runs no hook.

**Tests.** `client/python/tests/test_fork.py`. The mock broker now keeps connections alive, without which no test reused one.
