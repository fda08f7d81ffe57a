# HTTP long polls took the heap of all connections

**Found by** a model tester, who read the code.

**Symptom.** Beside 1,240 attempted long polls, a broker accepted 63 of 400 binary clients. The run raised `control.max-metadata-bytes` to shrink the connections' heap,
because its descriptor limit would otherwise have bounded the polls first.

**Cause.** Only idle connections are evicted, so the busy ones of one kind could keep the whole budget. Other kinds then had their guaranteed 64.

**Fix.** One kind may take at most 7/8 of it. With 1 GiB of heap the rest holds 1,300 clients.

**Not chosen.** Closing a long poll could drop a reply with leases, whose messages would lose an attempt.

**Cost.** 1 GiB admits about 9,100 clients or 1,660 HTTP connections, an eighth fewer. Two busy kinds together still leave a third only 64.

**Test.** `ClientHeapTest.busyConnectionsOfOneKindDoNotLockOutAnother`
