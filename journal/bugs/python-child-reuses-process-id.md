# A Python child with an ancestor's process ID used that ancestor's state

**Found by** a model tester, by reading. It was then shown with a mocked ID.

**Cause.** The client [notices a fork](python-fork.md) by the process ID. After the process that created it has exited, as a daemon's parent does, a later child can get that ID. It would share a producer's session and sockets.

**Fix.** `get_process_key` adds the count of forks that have run Python's hooks.

**Remaining.** If every fork since that ancestor was made from C, the ID is still all there is.

**Test.** `test_child_with_the_process_id_of_an_ancestor_gets_its_own_value` in `test_fork.py`.
