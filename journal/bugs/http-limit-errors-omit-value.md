# HTTP limit errors omitted the offending value

**Found by** a model tester.

**Cause.** The gateway created each error when the input passed the limit, before the total was known.

**Fix.** The errors for a request's body size and header count name the value. `BodyCollector` already discarded the rest of a refused body, and now counts it.

**Unchanged.** Limits within the JSON name only the field and the limit, because parsing stops there.

**Cost.** An oversized body that arrives while memory is full gets `TOO_LARGE` instead of `OVERLOADED`.

**Test.** `HttpRefusalTest.refusalOfAnOversizedRequestNamesItsSize`
