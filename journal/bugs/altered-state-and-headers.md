# TypeScript altered a state and dropped headers

Found by the `leads` tester, a model.

## Symptom

A state that was cut inside an emoji was committed with U+FFFD. A `Map` or `Headers` object was sent as no headers.

## Cause

`Buffer.from` replaces an unpaired surrogate, and `JSON.stringify` writes `{}` for a `Map`. Java had the first fault in headers, where
protobuf wrote `?`.

## Fix

TypeScript refuses text that is not well formed, and headers that JSON cannot represent. Java checks headers as it did keys. Python already
refused or converted these inputs.

## Cost

One pass over each text; not measured.

## Test

The tests of surrogates and headers in `worker.test.js` and `producer.test.js`, and `FailedSendTest`.
