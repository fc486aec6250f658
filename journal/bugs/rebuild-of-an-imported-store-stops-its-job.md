# A `rebuild` of an imported window store stopped the running job

Found by an independent tester (a model), as t10-1. Fixed.

**How it showed.** With no fault, the stream thread died with "it was made with Settings ...; to start over, drop the store".

**Cause.** The task described the partition between the rebuild's drop and its import, found none, and so asked for its own retention. The import then made the store with the longer one that it had had.

**Fix.** If an open is refused so, and the store is no longer the one that it had described, it describes it again. A node cannot tell that by the epoch, which an import does not raise.

**Test.** `anOpenTakesTheStoreThatAnImportHasMadeSinceItLooked`.

**Cost.** One more request before such an error.
