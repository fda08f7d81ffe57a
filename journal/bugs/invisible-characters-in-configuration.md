# A no-break space moved a broker's data under its working directory

**Found by** a model tester, who pasted `data-dir = /var/lib/tiller` with U+00A0 after the equals sign.

**Cause.** Neither `Properties` nor `String.strip` treats U+00A0 as a space, so the path was relative. Typographic quotes, `~`, `$HOME` and a doubled `=` had the same effect.

| Option | Assessment |
|---|---|
| Strip such characters | A broker that already runs with the mistake would restart on an empty directory. |
| Require an absolute path | It breaks `--data-dir data`, and misses a trailing character. |
| Refuse invisible characters, and a first character that no valid value has | Chosen, for the file, the flags and the environment. Credential and token files get the first check. |

**Tests.** `RunConfigurationTest.refusesMistypedPathFromEverySource`.
