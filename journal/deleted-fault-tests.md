# Deleted fault tests

A fault test may go only with the configuration that it tested, or be replaced by one as strict. Of the 1,944 test names of release 0.3 (ef950c09),
111 were missing in fe372fd2.

| Tests | Subject | Finding | Action |
|---|---|---|---|
| 35 | One replica on several brokers | The configuration is [refused](bugs/one-replica-on-several-brokers.md). | None |
| 1 | The same, in `LeaderlessMoveTest` | Ported to three replicas. | None |
| 1 | Power losses during the splits of an only replica | **No replacement,** although a single broker splits too. | `SingleBrokerScenarioTest`. Its controller also loses power, so it allows the loss of a split that was not yet logged. |
| 1 | Brokers start on data of format 2 | **No replacement.** The fixture has one replica on three brokers, so only its migration was tested. | A fixture of 14245a5 with three replicas, in `StoredDataTest` |
| 23 | A restored source with a prepared commit or an outbox record | Deleted with the [online repairs](bugs/rollbacks-stop-the-shard.md). **Only 7 had a successor.** | Run unchanged, 3 of the tests and one case of a fourth pass, and in every other case the shard stops. `RestoredOutboxTest` and `DeferredTransferTest` now assert that. |
| 13 | A restored shard's new outputs, leases and epochs | 11 had become tests of the stop. **2 had no successor.** | Added. The shard stops in both. |
| 3 | The same, expected to fail | Without evidence, a restore goes unnoticed, as the guarantees state. | None |
| 13 | A restored controller's queue IDs and splits, and clients that had cached them | The repair is deleted, and **nothing stops this case,** as the guarantees state. Copies now go through `cluster recover`: `CatalogRepairTest`, `LostSplitTest`, `ClusterIdentityScenarioTest`. | None |
| 3 | Divergence after more than 32 vouches | Deleted with the list of evicted vouches. Several restored disks are outside the fault assumption. | None |
| 7 | Attempts, counts and rows of format 1, expected to fail | They assert the result that the guarantees now define. | None |
| 4 | Late HTTP requests without a guard; two lost disks | `HttpLateRequestTest` requires 428; `RecoverLostDisksTest` | None |
| 7 | Renamed | Four follow a changed design: a snapshot has half its window in flight instead of one chunk, a new broker needs a majority of its seeds instead of all, and a broker has twelve peers instead of four to six. | None |

`RestoredOutboxTest` merges the histories that differed only in the deleted limits of 16 watermarks and 16 denials.
Its tests are as strict about duplicates and false confirmations as the old ones, but accept a stopped shard where those required a delivery.

## Tests that kept their names

113 Java test methods had changed. The 18 that had lost an assertion or a number were read; changes to their shared fixtures were not. Three are weaker or different:

| Test | Change | Reason |
|---|---|---|
| `HistoryConflictTest.conflictIsReportedAfterTheRestoredBrokersRestartAgain` | Lacks the cases of 34 and 70 restarts | The list of evicted vouches is deleted. |
| `PlannerTest.balancesASkewedLoadAndThenStops` | Allows 120 rounds instead of 80 | It injects no fault. |
| `CatchUpScenarioTest.replicaThatIsSlowerThanTheWritesCatchesUp` | A disk delay of 100 ms instead of 50 | It was expected to fail before and after. |
