# OutboxRelay sent in an epoch that it had not recorded

Found by the `leads` tester, a model.

## Symptom

With three relays and delayed statements, a row that had been sent was held as refused. Releasing it stored it twice.

## Cause

A relay that lost its lease before it recorded its epoch ignored the empty result and sent. Its predecessor's delayed statement still
matched the old epoch.

## Fix

A relay sends only after its epoch is recorded. Holding a row requires the counter to be unchanged since the relay's own last write.

## Cost

None.

## Test

`OutboxRelayTest.relayDoesNotSendInAnEpochThatItCouldNotRecord`.
