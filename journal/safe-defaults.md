# Seven defaults that did harm

**The problem.** Each of these was shown on the real programs, with a control. Several were documented, with the flag that avoids them.
But whoever needs such a flag does not know it yet, so the default had to change.

| default | what happened |
| --- | --- |
| A record may be an hour ahead. | One record 15 minutes ahead left 0 of 1,000 rows in a store that keeps 10 minutes. |
| `import` takes every `JOB-*-changelog`. | `import fraud` copied 1,000 rows of `fraud-eu` to where the token of `fraud` read them. |
| A token is sent without TLS to any address. | A relay read it from the command and from both clients. |
| `verify` exits with 0 unless a partition fails. | It did so after "0 agree with the log, 1 not compared". The guide's next step deletes RocksDB's folders. |
| `--tls-client-ca` counts as authentication. | Any certificate of that authority dropped any job. |
| The default disk cache stays. | Rows could be read in `~/.cache` after a clean stop. |
| `reset-placement` assumes a lease of 4 s. | With leases of 30 s, an old primary gave a replaced value for about 17 s. |

The options were reasoned about, and only those in bold were built. None of the changes is on a path whose speed we measure, but for one division in a write to a store with retention.

| a record that is ahead | against it |
| --- | --- |
| Hold stream time to the clock. | The clock would decide state, so two replays could differ. |
| A smaller fixed bound. | Any one number empties some store, or refuses harmless skew in a store that keeps a month. |
| **A tenth of the retention, at most an hour.** | Rows can still expire a tenth early. A retention of seconds would refuse ordinary skew, so it allows 5 s, up to half of itself. |

`Config::max_timestamp_ahead` stays a `Duration`, with zero for this default. An `Option` would be plainer, but no program that sets it would compile.

| whose topic it is | against it |
| --- | --- |
| Look for a consumer group named `fraud-eu`. | A guess: groups expire, and the importer may not be allowed to list them. |
| Always require `--store`. | It stops commands that cannot be wrong. |
| **Require it when the job's name or a store's has a hyphen.** | The DSL's generated names have hyphens, so such jobs must list their stores. The error prints the flags. |

Only a hyphen lets `JOB-STORE-changelog` be split in two ways. At first we looked only at the store's part. But the mistake also runs the other
way: `import fraud-eu` would take the store `eu-cards` of `fraud`.

**The token** is checked where every connection is made, on the addresses that the name resolves to. A check of the configured seeds would have missed
the addresses in routes, and nodes that call their peers. A node with a keyring that listens on loopback but advertises another address
would have had cold standbys from then on, so it does not start. The Python example had the same leak.

**`verify`** had two more ways to skip a partition, and neither even printed a line: one in the store whose topic is gone, and one that a moved store lacks.
Both now count as not compared. A topic of which the store has nothing is still left out, since it may be another job's.

| the default cache | against it |
| --- | --- |
| No cache unless a folder is named. | Every read that misses memory costs a GET: see [default-disk-cache](default-disk-cache.md). |
| Files without names, which vanish with the process. | It needs a descriptor for each file. |
| Encrypt with a key in memory. | It costs CPU on each block that is read. |
| **Empty the folder at the exit.** | A restart is cold. A node that is killed leaves its files, until the next node on its port stops. |

| the lease of a reset | against it |
| --- | --- |
| Ask only if no lease object is left. | Running nodes write new ones. Those say nothing of a node that is cut off, whose lease may be longer and lost. |
| **Always ask.** | One more flag to type in an emergency. The error says what to give. |
