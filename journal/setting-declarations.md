# Declaring each setting once

**Problem.** A setting lived in four places: its name was derived from a Java field, its default was a positional literal, its range was a
case in a string switch, and its description was in up to three tables. `RaftSettings` had two different sets of "production" defaults.

| Option | Result |
|---|---|
| One table in the broker, as in Kafka's `ConfigDef` | Rejected. Clients and the tests of lower modules need the defaults without the broker, so those would stay a second copy. |
| Read each value through its declaration, without records | Rejected. It changes every reader, and puts a map lookup on the data path. |
| An annotation on each record component | Chosen. Accessors and constructors are unchanged. It needs a module that `storage` and `protocol` can both use. |

`tiller broker settings` and `--ranges` printed the same 163 lines before and after. The code did not shrink: the annotations take more lines
than the Javadoc, literals and switch that they replace.

The records keep their own, wider checks, because the simulator sets values that an operator may not.
