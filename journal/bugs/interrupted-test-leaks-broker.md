# An interrupted test leaked its embedded broker

Found by the `java` tester, a model.

## Symptom

A test that ended with its interrupt status set failed in `EmbeddedBroker.close`, and its data directory remained.

## Cause

The broker's shutdown threw for the interrupt, before the deletion.

## Fix

`close` clears the status, restores it afterwards, and deletes the directory in a `finally`.

## Cost

None.

## Test

`EmbeddedBrokerTest`.
