# Commands exited with 0 after skipping part of their work

**Found by** a model tester, for `queue redrive`. Reading the other commands showed the rest.

**Symptom.** `queue redrive` skipped a leased dead letter and succeeded, so `redrive dead && purge dead --yes` would have deleted it.
`queue retry --all` and `discard --all` succeeded after skipping keys. `lease commit --output ''`, as from an unset shell variable, committed without an output.

**Cause.** A skip was only a notice. The outputs were parsed as a file, in which blank lines are ignored.

**Fix.** The three repairs print their counts and then exit with 1. A blank `--output` is invalid usage.

**Cost.** A script that runs two repairs of one queue at once may now see one fail.

**Tests.** In `CommandResultTest`: `redriveFailsIfItSkipsALeasedMessage`, `bulkRepairFailsIfItSkipsAKey` and `commitWithAnEmptyOutputIsRefused`
