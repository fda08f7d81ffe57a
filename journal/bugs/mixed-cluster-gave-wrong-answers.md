# Wrong answers beside brokers of release 0.3, and for a token file in UTF-16

**Found by** a model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `deliverable_keys` was 1,000 for one key, although an inexact count is a lower bound. | A shard without that count contributed its ready messages. | It contributes one key if it has any. | `ShardConversionsTest` |
| Listing quotas and ending a rotation got `INVALID_REQUEST`. | The client sent them without checking the feature level. | They get `UNSUPPORTED_VERSION`. | `UpgradeScenarioTest.quotasAndTheEndOfARotationNeedTheirLevel` |
| A token file in UTF-16 was reported as having an invisible character. | It was decoded as UTF-8. | A zero byte is reported with the encoding. | `QueueApplyTest.tokenFileInUtf16IsRefusedWithItsEncoding` |

The only certain lower bound is 0, but that would scale a queue's workers to none during an upgrade. So the count is still one too high for such a shard whose keys are all blocked.

**Cost.** An autoscaler adds workers more slowly while brokers of 0.3 lead.
