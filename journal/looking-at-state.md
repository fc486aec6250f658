# How does `get` find a Kafka Streams key?

**The problem.** An operator had to know the key's partition, the store's ending, the escaping of window keys, and the timestamp before each value.

| question | chosen | why not the other |
| --- | --- | --- |
| Which partition? | Ask all, 128 at a time. | Murmur2 is wrong for a job's own partitioner, for a store whose keys are not its records' keys, and if the last partition was never opened. Asking that one first would hide a key that several have. |
| Which serde? | Text, or what `--key-serde` names. A text key is absent only if a sample of the store's keys is plain text too. | Trying each serde can find another key: the integer 1633837924 is `abcd`. |
| Streams or Rust? | By the store's ending, and for a key-value store by whether a value begins with a date from 2001 on. A smaller number stops the command. | A field in the manifest would be exact. But format 1 may not have it, and no existing store does. |

**That last guess was a wrong answer:** a Rust job whose values begin with a date lost 8 bytes of each. So the manifest does have a field now, from format 2 on, which Streams' opens and imports set.
Without it, a value that may begin with a timestamp stops the command.
A gap among the partitions stops `get` from saying "absent". A missing last partition cannot be seen, so it says how many it asked.

Asking all costs a listing and a GET for each partition. It also counts as an external read of each, so their owners send every commit at once for 10 s.

**Times,** beside the running payments job, with S3's latency, on 32 cores with a load average of 100: 0.07 s for one partition, and 0.7 s for a store of 18.
A scan of binary rows printed 27,000 to 39,000 a second, with a call of `write!` for each byte. It now uses a table of digits.
