# An operator's way past a stop keeps deleted rows

This is known-20 of c591417b. Found by the review of c591417b, in the manual. **Open: no fix can give the right rows.**

**How it shows.** After `rebuild --keep-rows` a deleted row may be back. After `upgrade --accept` a store may lack one record.

**Why there is no fix.** Take a row whose key has no record left in the log. Either a trim has removed its put, or log compaction has removed its put and its later delete.
Both leave the same log and the same store, and the right answers differ. A lost record and a transaction marker are as alike. So the open stops, and only an operator can choose.
The one case in which the right rows were still kept [is mended](keep-rows-after-a-restore-brings-deleted-rows-back.md).

**Test.** `an_operators_word_brings_no_deleted_row_back` is expected to fail.
