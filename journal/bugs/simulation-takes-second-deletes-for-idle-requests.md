# The simulation takes second deletes for requests of idle partitions

This is known-57 of c591417b. Found by the ninth check. **Open.** The store is right, and the oracle is not.

**How it showed.** Seed 9000920000111 failed with "idle partitions make requests". A file whose PUT had no answer is deleted again after six minutes, and `falls_silent` wants 30 s of silence within 150 s.

**What was tried.** That seed passes now, since its history has shifted. The oracle is unchanged: with no failing seed, a looser one could not be shown to allow just those deletes.
