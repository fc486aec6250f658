# A test of the owner's filter failed about once in 40 runs

It has no id. Found by the CI.

**How it showed.** `anIdThatWasFoundNewAndThenWrittenNeedsNoNodeEither` counted one read too many, with prefixes.

**Cause.** The test was wrong. With 3,000 ids it failed four times, each alike: the filter took a new id for a known one, a get asked the node, and the later read was of the whole prefix, which that get had not covered.

**Fix.** In that case the test reads the prefix before its write. It still asserts the same for each id.

**Test.** That one, which then passed with 6,000 ids of each shape.

**Cost.** None.
