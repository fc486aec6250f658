# A savepoint after a scale-in failed the job with a `NullPointerException`

state-11 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A state with a POJO's subclasses was not yet registered.

**Cause.** One restored snapshot was asked whether it reads another, which only that of a live serializer can answer.

**Fix.** Schemas with the same bytes are one. Otherwise their serializers are restored, and the rows are converted as the savepoint is written.

**Test.** `aSavepointAfterAScaleInHasAnUnregisteredStateWithSubclasses`.

**Cost.** A state whose parts differ in type or TTL still fails the savepoint, and Flink then restarts the job. Nothing tells which part is the newer.
