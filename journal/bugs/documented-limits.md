# Limits that the manual states instead of a fix

**Found by** model reviewers of the manual. Each remains open. Unless another is named, its test is in `DocumentedLimitScenarioTest`, and is expected to fail.
Only the tests were built. The fixes below were assessed by reading the code.
A second review tested the arguments about the operator's tools. It found a case that the argument about emptied brokers does not cover, [which is fixed](emptied-broker-joins-first-of-two-clusters.md).

## No fix exists

| Limit | Why |
|---|---|
| Brokers that start from copies of several disks look healthy without the later messages. | Take a run that stops when the copies are made, and one that continues and is then replaced by the copies. Both start from the same bytes, and the first must serve. Only a client or another shard can show the difference, and such evidence stops the shard. |
| A vouch for a rolled-back disk loses messages. | The vouch exists for the case in which no other replica can check that disk. |
| A lost receive reply uses an attempt. | The shard sees what it would after a crash of the handler. A confirmation before the handler only moves the gap: if the worker waits for its reply, that reply can be lost, and if not, a message that crashes the worker at once is never counted. It would also add a round trip and a flush to each delivery, and SQS has no such request. |
| Over raw HTTP, another message under a stored sequence counts as a duplicate. | Any stored sequence may be repeated, also after its message is gone, so telling the two apart takes a digest of every message for as long as its producer exists. A digest of only the last batch would catch the reuse after a refusal. But every send would hash and log it, and a caller that renders a repeat with a new timestamp would be refused. The clients never reuse a sequence. |
| An emptied broker without `cluster-id` joins another cluster that lists its address (`OutdatedSeedTest`). | With its own seeds down, it sees exactly what a member of the other cluster with a replaced disk sees, and that one must join. The setting is the missing information. |
| A restore makes revoked tokens valid again. | The backup is the same whether or not a token is revoked later, and the old cluster may be lost. So the restore must refuse the valid tokens too, which breaks the promise that it has them. Recording revocations beside the backups would need stored S3 credentials, and would fail every revocation while that location is down. Confirming each restored token would need a new command. |
| A cut-off broker gives a revoked token routes and SQS settings. | See `revocation-and-cut-off-brokers.md`. A send over SQS needs those settings as any send needs a route. `CutOffBrokerScenarioTest` has both requirements, one of them expected to fail. |

## A fix needs a new protocol, format or feature

| Limit | What it needs |
|---|---|
| An output that was in an outbox gets a new ID after a restore. | The destination numbers a message on arrival, and purges rely on that order. The ID would have to be a second number from the source, stored with every transferred message. Messages that 0.3 delayed have no number at all. |
| A single broker trusts a damaged record header if the damage has the checksum of one later bit (`BatchSalvageTest`). | A checksum of each header, which changes the log's format. Distrusting every such record instead would stop a broker after one flipped bit in an entry that it no longer needs, which is far more likely. |
| Nothing notices a replica that has silently lost rows, as under 0.3. | Digests of all replicas at one log index. They must ignore whether a value is in the log or the store, and two replicas that differ need a third to decide. |
| `/safe-to-stop` reserves nothing. | A new request that reserves, with a release. [The probe cannot do it](#the-stop-probe). |
| Without TLS, S3 credentials reach the brokers in clear. | A new exchange between the command and the brokers. [Nothing less suffices](#s3-credentials). |

### The stop probe

1. Three brokers are healthy, and A answers 200. Its caller may stop it at any later time, or never: a monitor sends the same request.
2. B is then asked. Until A is stopped, the cluster sees the same in both cases.
3. If B answers 200 after any timeout, both callers can stop their brokers. If it never does, a single poll of A blocks all maintenance.

The manual itself has such a poll: a disk replacement ends when that broker passes, and nobody stops it then.
Making SIGTERM wait for the other broker was also assessed. The last two brokers of a full shutdown would wait until they are killed, without handing over.
The effect is an outage until a broker returns, and no loss.

### S3 credentials

Every broker signs its own requests, so it needs the secret or a key that is derived from it. A broker without TLS has no key of its own, so whoever can answer in its place gets what it would get.

| Option | Assessment |
|---|---|
| A key exchange without certificates | It needs new messages, and stops only a passive listener, who reads every message and token too. Brokers of 0.5.0 would still need the secret in clear. |
| Send the day's signing key instead of the secret | The listener can use that key as the broker does. |
| The command signs each request | It is a new protocol, and the command would have to take part in every upload and download. |
| Refuse S3 without TLS | The scheduled backups of an `--insecure` cluster would end with the upgrade, and its existing backups could not be restored. |
