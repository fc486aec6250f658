# The prefetch made a record run under another's key

state-16 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With a selector that reuses a thread-local key, 41 of 100,000 records read another key's value.

**Cause.** The look-ahead ran the selector while its object was the current key.

**Fix.** Each key is serialized as it is selected. If a look-ahead has changed the current key's object, that is made anew from its bytes. On async state, where such a selector failed the job, each record gets a copy. A selector that throws in a look-ahead now only ends that.

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipeline reused-key had 174 wrong rows.

**Cost.** One copy of each mutable key on async state.
