# A Python client from a fork hook counted as the parent's

**Found by** a model tester. A child created its client in an `after_in_child` hook that was registered before `import tiller`. Its worker stopped, and its named producer raised `RuntimeError`.

**Cause.** Hooks run in the order of their registration, so [the count of forks](python-child-reuses-process-id.md) changed the child's key after the client had stored it.
The hook that disconnects the parent's sockets had the same fault: it also disconnected those of requests that the child had already started.

**Fix.** The count rises when a process first sees that its ID has changed. The hook raises it only if the child still has its parent's key. Each active socket records the key of its process.

**Test.** `test_client_from_an_earlier_fork_hook_belongs_to_the_child` in `test_fork.py`.
