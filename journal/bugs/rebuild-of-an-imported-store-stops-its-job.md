# A `rebuild` of an imported window store stopped the running job

Found by an independent tester (a model), as t10-1. Fixed.

**How it showed.** With no fault, the stream thread died with "it was made with Settings ...; to start over, drop the store".

**Cause.** The task described the partition between the rebuild's drop and its import, found none, and so asked for its own retention. The import then made the store with the longer one that it had had.

**Fix.** If an open is refused so, and it had found no store or the epoch has risen since, it describes the store again. A node cannot tell that by the epoch alone, which an import does not raise.

Our first fix compared a second description with the first. It passed the test, and the tester's script still failed: a description shows a new store only once that is durable, and the refusal comes sooner.

**Test.** `anOpenTakesTheStoreThatAnImportHasMadeSinceItLooked`. Only the tester's script has an import that is not durable yet.

**Cost.** One more request before such an error.
