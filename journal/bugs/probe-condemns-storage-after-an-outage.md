# A node refused sound storage for good, at the end of an outage

Found by the simulation, in seed 3000000000040, once other fixes had changed its story.

**How it showed.** A node that started during an outage exited: "this storage refuses a write whose If-Match or If-None-Match holds".

**Cause.** The outage used up the probe's patience. One conflict with no visible rival, as S3 reports for racing writes, was then its verdict.

**Fix.** That verdict takes three such swaps in a row.

**Test.** `conflicts_at_the_end_of_an_outage_are_no_verdict_on_the_storage`.

**Cost.** None.
