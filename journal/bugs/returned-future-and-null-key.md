# Python committed a returned future, and TypeScript read the key "null"

**Found by** a tester (a model), who read the clients.

**Symptom.** A Python handler that returned a `concurrent.futures.Future` was committed before its work had run, or after it had failed.
TypeScript converted a key, queue name or producer name such as `null`, `undefined` or an object to text.

**Cause.** Such a future is not awaitable, so `_is_deferred_work` missed it. `encodeURIComponent` converts any value.

**Fix.** A returned future is nacked unless it has succeeded. `formatPath` accepts only well-formed strings and, as for headers, safe integers.

**Cost.** A Python handler such as `lambda message, _: producer.send(...)` must now call `.result()`.

**Tests.** `test_returned_future_is_nacked_unless_it_has_succeeded`; `options.test.js`.
