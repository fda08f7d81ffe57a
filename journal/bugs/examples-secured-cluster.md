# The Java examples could not use a secured cluster

Found by the `clients` tester, a model.

## Symptom

`OutboxRelay` logged "may require TLS" for ever, although its README describes a secured cluster.

## Cause

The examples connected without a token or TLS.

## Fix

They read `TILLER_TOKEN` and `TILLER_TLS_CA`. Each has its own copy of that code, since each runs as a single source file.

## Cost

None.

## Test

`SecuritySettingsTest` checks that the certificate file is read. The token was checked only by the tester's script, against a secured
cluster.
