# A superseded Rust owner got `Reopen` and not `Fenced`, and then fenced its successor

Found by a tester who was trying to break [the fix for late requests](late-request-fences-the-only-owner.md). Fixed.

**How it showed.** A connection broke during an owner's last commit, which succeeded on its retry. Another owner then opened and committed. The first one's next commit gave `Reopen`, it obeyed, and the rightful owner got `Fenced`. Nothing was lost.

**Cause.** After an unanswered request the producer [begins no further transaction](late-request-ends-the-next-transaction.md). It refused without asking Kafka, and so never learnt that it was fenced.

**Fix.** When it refuses, it reads the end of its partition of positions. Its own marker, and one for a late request, may follow its last record. More than that is a newer owner's, and gives `Fenced`.
To ask Kafka by a transaction would give `Fenced` also when only its own late request has ended its epoch.

**Test.** `but_not_of_an_owner_that_has_a_successor`.

**Cost.** Two lookups before that error. While the newer owner's first transaction is open, or if they fail, it is still `Reopen`.
A second tester had three requests of one commit without rows arrive late. They added two markers, and the only owner got `Fenced`. It loses nothing, as with [a late request of an earlier open](late-request-fences-the-only-owner.md#a-request-of-an-earlier-open).
