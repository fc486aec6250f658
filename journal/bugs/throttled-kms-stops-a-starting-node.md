# Throttling by KMS counted as a mistake in the settings

**Found by** the review of c591417b, as lead 7 of its report on operating.

**How it showed.** By reading: S3 passes it on as a 400, and a refusal stops a node that is starting. No real S3 was tried.

**Cause.** Each unknown 400 was a refusal.

**Fix.** One whose code tells of throttling is an outage.

**Test.** `throttling_by_the_key_service_is_an_outage_and_no_mistake`.

**Cost.** None.
