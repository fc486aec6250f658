# State was written under a key that the function had changed

state-9 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A function that masked its record's key between a read and a write had 900 of 1,000 wrong counts.

**Cause.** Each call serialized the key's object anew. RocksDB does so once.

**Fix.** `setCurrentKey` serializes it, and all states use those bytes.

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipeline changed-key had 5,442 wrong rows.

**Cost.** None.
