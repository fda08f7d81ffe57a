# A URL read another key's state

**Found by** the `leads` tester, a model. A path with raw `München` read the key `MÃ¼nchen`, `M%FCnchen` read the key with U+FFFD in place of `ü`, and `?key=a;` described `a`.

**Cause.** The router decodes raw bytes as Latin-1, replaces invalid UTF-8, and took `;` as a separator of query parameters.

**Fix.** `UriGuard` refuses a URL that is not ASCII with percent-encoded UTF-8, before any route sees it. A semicolon is an ordinary character.

**Cost.** A caller that separated parameters with `;`, which no document described, must use `&`.

**Test.** `HttpUriTest`.
