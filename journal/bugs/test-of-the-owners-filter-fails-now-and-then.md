# A test of the owner's filter failed about once in 40 runs

It has no id. Found by the CI.

**How it showed.** `anIdThatWasFoundNewAndThenWrittenNeedsNoNodeEither` counted one read too many, with prefixes.

**Cause.** The test was wrong. With 3,000 ids it failed four times, each alike: the filter took a new id for a known one, a get asked the node, and the later read was of the whole prefix, which that get had not covered.

**Fix.** After a get that has asked the node, and only then, the later read is a get too. It still asserts for each id that no node is asked.
A first fix read the prefix once more after any read that had asked, and so would have missed a prefix that was read and then forgotten.

**Test.** That one.

**Cost.** None.
