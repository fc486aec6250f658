# A log was trimmed while a file was known to be missing

This is operate-16 of c591417b. Found by the review of c591417b.

**How it showed.** `stores` gave the durable offset of a partition that lacked a file. After the usual trim, `rebuild` could not save its rows.

**Cause.** Only opens and segments looked at missing files.

**Fix.** `Peek` and `inspect` list the partition's files. `stores` asks the node that has reported a corrupt one, gives no offset for the partition, and exits with 5. `Describe` is refused while its primary knows of a missing or corrupt file.

**Test.** `no_offset_to_trim_to_is_given_while_a_file_is_missing_or_known_to_be_corrupt`, `commands_tell_a_damaged_file_of_the_present_rows_from_one_that_only_a_snapshot_has`.

**Cost.** `stores` and `drop` make one listing for each partition, and wait up to 2 s for a silent node. `Task::flush` fails as `Corrupt` meanwhile. A node knows of a corrupt file only for 15 minutes after a request has met it.
