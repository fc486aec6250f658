# Before the first release

Names and upgrade steps of builds that were never released. They help to repeat a run of an old entry.

## Former names

Versions up to `e916ed7` used these. Stored bytes and the schema's field numbers did not change. The old flags,
settings and metrics are gone, so update scripts, dashboards and alert rules when you upgrade.

| was | is |
| --- | --- |
| holder, held, `NOT_HOLDER` | primary, `NOT_PRIMARY` |
| heir | move target |
| copy (of a partition) | replica |
| merge, merge debt | compaction, compaction debt |
| snapshot (of a tree) | view |
| news, bulletin | manifest update |
| outside reader | external reader |
| damaged, `DAMAGED` | corrupt, `CORRUPT` |
| held back | write stall |
| patience | timeout |
| dormant task, left behind | idle task, not prewarmed |
| metadata (of a file) | index and filters |
| mark | checkpoint |
| ambush, trap (in tests) | failpoint |
| chaos's faults `dormant_tasks_*`, `disk_old` | `idle_tasks_*`, `disk_stale` |

A flag's key in a configuration file, and its environment variable, changed with it.

| flag or setting | is |
| --- | --- |
| `--caller-memory`, `--memory-limit` | gone: `--memory` bounds everything |
| `--get-budget` | `--storage-get-rate` |
| `--drain-patience` | `--drain-timeout` |
| `--patience`; `patience` in the Rust client's `Config` | `--timeout`; `timeout` |
| `tidemark.patience.ms` | `tidemark.request.timeout.ms` |
| the alert `TidemarkDamage` | `TidemarkCorruption` |

On `/metrics` each name starts with `tidemark_`, and the counters end in `_total`.

| metric | is |
| --- | --- |
| `held_partitions` | `primary_partitions` |
| `merge_debt_bytes`, `merge_stages`, `merged_bytes` | `compaction_debt_bytes`, `compaction_stages`, `compacted_bytes` |
| `running_merges`, `failed_merges` | `running_compactions`, `failed_compactions` |
| `reclaiming_merges` | `disk_pressure_compactions` |
| `damaged_partitions`, `damaged_disk_reads` | `corrupt_partitions`, `corrupt_disk_reads` |
| `salvages` | `corrupt_manifests_dropped` |
| `job_held_back_seconds` | `job_write_stall_seconds` |
| `cache_hits`, `cache_misses` | `block_cache_hits`, `block_cache_misses` |
| `metadata_bytes`, `metadata_evictions` | `index_filter_bytes`, `index_filter_evictions` |
| `copies_left_behind` | `idle_partitions_not_prewarmed` |
| `unplaced_standbys` | `standbys_without_disk_cache` |
| `stranger_connections` | `unauthenticated_connections` |
| `turned_away_connections`, `displaced_connections` | `rejected_connections`, `evicted_connections` |
| `crowded_requests`, `busy_reads`, `busy_segments` | `rejected_requests`, with the `reason` `request_memory`, `miss_limit` or `write_stall` |

## Upgrading such a build

A node ignores the hot sets that commit `c677d2f` and earlier ones saved, since those can hold wrong rows. So without
a disk cache, a partition is cold when it first moves to an upgraded node.

The protection against [a copy of the bucket](../docs/operations.md#a-copy-of-the-bucket) and against a re-created cluster needs
nodes and clients that know cluster ids. Commit `e916ed7` and earlier ones do not:

- such a client writes into a copy whose node has an address that it remembers, and blocks after `cluster/` is deleted;
- such a node, started on a copy, routes requests to the original.

So upgrade the nodes first, one at a time, and then every job and the `tidemark` command. Until both are done, start no
node on a copy and do not delete `cluster/`. Never start an old node on a copy. An old node is not admitted to a cluster
that has an id, so to go back to such a version, stop all nodes first.

Nodes and Rust clients call each other in [frames](../docs/internals/protocol.md#frames), and fall back to gRPC by themselves where the other
side is older. But a Rust task reads with [packed queries](../docs/internals/protocol.md#reading), which an older node does not know: its
reads fail with an error that says so. This is one more reason to upgrade the nodes first.

Clients refuse a node from before 0.1.0. Before a job starts on a new client, [`tidemark upgrade JOB`](../docs/repair.md#an-open-stops-for-an-earlier-versions-data) shows whether its
stores would be replayed or stop.

[`crates/cli/tests/fixtures`](../crates/cli/tests/fixtures) has the bucket and the disk cache that each
earlier version left behind, and the tests start a node on each.

### From c677d2f or e916ed7

Upgrade the nodes first, as above, and then the jobs and the `tidemark` command. Since `e916ed7`, some flags, settings and metrics have [new names](before-the-first-release.md#former-names). Before a job is upgraded:

- **A Rust job on Kafka** keeps its input positions in [a topic of its own](../docs/rust-client.md#on-kafka), so it must be allowed to make that, or be given it. It also
  needs `DescribeConfigs` on its topics, and on compacted ones `Read` on the group `JOB-tidemark-import`. Upgrade it before it has been idle for Kafka's `offsets.retention.minutes`.
  It cannot go back: the earlier client does not find those positions.
- **A Kafka Streams job** stops at its start if a changelog has `LogAppendTime`, or if it has `exactly_once_v2` and [a store with logging off](../docs/reference/kafka-streams.md#stores-with-logging-off)
  whose loss it has not accepted. A key-value store whose name ends in `.window` or `.session` is replayed under a new name. A window store of the DSL is
  [replayed once](bugs/late-record-resets-a-window-of-an-older-store.md), when a restart is first followed by a record that needs an expired window.
  To choose the time, run `tidemark rebuild --escaped-prefix` with [the longer `--retention`](../docs/internals/kafka-rows.md#settings).
- **No checkpoint of `e916ed7`'s Java library counts.** So a store that is behind when its task first comes to an upgraded instance, as after a crash, is dropped and replayed, which takes an `admin` token.
  With `c677d2f` that is so only in a store's first seven minutes.
- **A node now has [limits on its replicas and files](../docs/configuration.md#memory).** Before the nodes are upgraded, raise the `--memory` of a small one that has more, or some of its tasks will wait.
- **Rebuild no store whose changelog may be trimmed** until all nodes, its job and the command are upgraded. An earlier node forgets [the files that a drop keeps](../docs/repair.md#when-a-log-covers-a-store),
  and an earlier client replays from wherever the log starts. Leave room in the bucket for a second copy of each store that is replayed.
- **Leave `compact` in a changelog's `cleanup.policy`** until an upgraded job has opened its store. Only from then on does the store remember it.
- **A job that ran a plain supplier in the DSL on Streams 3.9 to 4.2** may have [committed wrong results](bugs/plain-supplier-loses-its-state.md), and so may one with
  `at_least_once` that [had a zombie](bugs/zombie-overwrites-the-new-owners-rows.md). Those are in its changelogs, and no upgrade mends them.
