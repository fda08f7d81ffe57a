# Another principal's worker ID revoked its leases

**Found by** the `guards` tester, a model.

**Symptom.** A token that could read a queue took `holder_worker_id` from a key's description, and subscribed to its own queue with that
ID as a reconnecting worker. The holder's commit then got `LEASE_EXPIRED`.

**Cause.** The owner of an ID was checked only while a subscription with it was open, and lost grants were revoked by ID alone.

**Fix.** A worker is its principal and its ID together, for subscriptions, updates and revocations. So a foreign subscription cannot
block a worker's reconnection either.

**Cost.** A lease of data format 1 records no principal. If its grant was lost, it now expires instead of being revoked.

**Test.** `WorkerIdentityTest`.
