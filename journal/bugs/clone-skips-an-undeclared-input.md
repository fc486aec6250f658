# A clone skipped an input that its job had never declared

**Found by** an independent tester (a model), as f4-5 of c591417b.

**How it showed.** A job on the earlier client, or with a pattern, was waiting for a topic's first record. Its clone had no offset for that topic, and with `auto.offset.reset=latest` skipped what came in between.

**Cause.** Such a job's inputs were taken from its committed offsets alone.

**Fix.** The group's assignment counts too, so a snapshot of a running job has all its inputs. A stopped job has no position there itself. If the job reads a further topic by the time of the clone, the clone starts at
offset 0 if that has had no record, and is refused otherwise.

**Test.** `nor_one_for_whose_first_record_its_job_was_waiting`, and `a_clone_skips_no_input_that_was_never_declared`, which was the expected failure.

**Cost.** To roll such a job back past a deploy that added an input, first delete its offsets of that topic, as the error says. `clone` now describes the job's group too. librdkafka cannot describe a group of
`group.protocol=streams`, so for one on the earlier client only the offsets count.
