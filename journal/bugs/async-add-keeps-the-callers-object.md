# `asyncAdd` took its value as it was when the read came

t2-4, and lead 3 of the report on state, of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** A job that reused its object had 998 of 1,000 wrong sums after a restore.

**Cause.** Reducing and aggregating states kept the caller's object until their read was answered.

**Fix.** A reducing state copies it. An aggregate's input has no serializer, so that add waits unless the value is a string or a boxed primitive.

**Test.** `anAddTakesItsValueAsItIsAtTheCall`.

**Cost.** Such adds overlap only by the prefetch.
