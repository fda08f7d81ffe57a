# The command line changed filters, headers and durations without notice

**Found by** a model tester.

| Input | Effect | Cause | Fix |
|---|---|---|---|
| `-H type=a -H type=b` in `topic subscribe` or `send` | Only `b` counted, so the topic dropped the messages of type `a`. | A map option of picocli keeps a name's last value. | `HeaderArguments` refuses it, as the HTTP API does. |
| A subscription without `header_equals` in `queue apply` | Its filter was removed. | The parser's default was the empty filter. | An omitted filter stays, and `{}` removes it. |
| A TTL of `6M` | Messages expired after six minutes. | Units ignore letter case. | `Quantities` refuses a lone `M`. `1H30M` and `1M 30S` are unambiguous. |

A repeated `--set` still overrides the earlier one.

**Cost.** A broker whose configuration has a duration such as `5M` does not start until it says `5m`.

**Tests.** `QueueApplyTest`: `ambiguousArgumentIsRefused` and `filterStaysIfOmittedAndIsNarrowedAfterNewSubscriptions`.
