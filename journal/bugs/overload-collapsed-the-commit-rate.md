# An overload collapsed the commit rate

A model tester measured 35-42% of the disks' limit under overload, and no recovery.

## Cause

Sends queued ahead of the workers until messages outlived the deferral of their third copy, which doubled their cost.

## Fix

[Admission by delay](../admission-by-delay.md), and [background work that yields](../background-rate.md).

Tests: `OverloadScenarioTest`. With the code before, the same simulation reaches 28 to 47% of its limit.
