# Two relays took over from each other while numbering was slow

**Found by** a model tester, by reading. With a view that delayed each read of `outbox_held` by 8 s, two relays reached epoch 11 in 45 s
and sent nothing.

**Cause.** The numbering statement scanned the outbox before it locked the counter. The standby took the expired lease during the scan,
which voided the statement, and then lost its own lease in the same way.

**Fix.** The statement locks the counter first and renews the lease after the scan, as the start of an epoch does.

**Cost.** A standby cannot take over while the statement runs, including its wait for a row that the application has locked.

**Test.** `OutboxRelayTest.numberingThatOutlastsTheLeaseCausesNoTakeover`.
