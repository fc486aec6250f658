# A topic's limit on its records failed every commit of a Rust job, and nothing said so

Found by two testers of the core. Fixed.

**How it showed.** With a value of 2 MiB on a default topic, every commit failed with "the log is unavailable: Erroneous state". So it did with rows of 1 kB, on a topic whose `max.message.bytes` was under 1 MB.

**Cause.** librdkafka made batches of 1 MB whatever the topic took, and does not split one that is refused. We threw the refusal away, and reported the error of the next call.

**Fix.** Batches keep to the topics' limit. For a row that is itself too large, the error names the topic and the setting, and so does the guide.

**Test.** `a_topics_limit_on_its_records_stops_only_a_larger_row_and_is_named`.

**Cost.** One more request for each store at an open. A limit that is lowered counts from the next open.
