# After a fork under gevent, a Python producer reported unsent messages as saved

**Found by** a model tester: a producer with an open session and 1,000 pending sends, and then `os.fork()`. All futures succeeded in the child, and nothing was stored.

**Cause.** The transport refused a child's request with the code `CONFLICT`, only because that code is not retried. The session then made its conditional close,
got the same local error, and read it as the shard's answer that the sequence is stored. The earlier test forked before the session was open.

**Fix.** The local error has its own type, `InheritedRequestError`, with the code `OUTCOME_UNKNOWN`. No other local error of either client has a code from which a success is inferred.

The transport also compares the process ID after it has read a response. A greenlet that continues after a fork from C therefore returns no response to its parent's
request, such as another key's state. The parent misses that response, and retries after its timeout. Such a fork in the middle of an upload that is larger than the socket's buffer
lets both processes write the rest; that was not tested, and only a check before each system call would prevent it.

**Cost.** One more `getpid` per request.

**Tests.** `test_fork.py`: `test_pending_send_of_an_open_session_has_an_unknown_outcome_in_a_child` and `test_call_that_continues_after_a_fork_without_hooks_returns_no_response`.
