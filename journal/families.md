# Families

## The problem

On separate machines the cluster stopped with half its CPU idle, waiting for disks. A payment reads its card's profile and its newest events. Those were in two trees,
so a card that the worker lacked cost one block for the profile, and one for each run with its events: 1.5 disk reads a payment under Zipf 0.99, and 4 under Zipf 0.6.
But a payment writes both rows together. In one tree, the newest profile lies in the block of the newest event, and costs nothing.

## The design

**A family is one partition.** It has one changelog, offset, epoch, stream time and list of snapshots. So no promise, no repair and no tool changes. Its keys are a prefix,
one byte with the member's tag, and a suffix. Only retention differs by tag.

| part | what it knows of families |
| --- | --- |
| `Settings` | A retention for each tag. `retention_ms` is the longest, so whoever does not ask for a row's own keeps too much, and never too little. |
| expiry | A row is judged with its key: in reads, both caches, compactions and `verify`. A file or a run is judged by the longest retention. We renamed the method, so that each caller had to choose. |
| a file | Its blocks end with a prefix, if they can by twice the usual size. Its manifest entry has the bounds of each member's suffixes, or one member's keys would hide that another's rise with time. |
| a node's reads | A get and a range of one prefix stay two lookups. Those that want the same block share one disk read, and one unpacking. |
| the caches | They take the prefix with its tag for a prefix, so a member is cached and read ahead as a store is. |
| the Rust client | `Task` puts the tag into keys and bounds, and takes it out of answers. All below it sees only the partition. |

| option | against it |
| --- | --- |
| The client joins a prefix's queries into one range. The prototype did this, in the job. | It saves a lookup, but works only if the members are neighbours, one is a single row, and that row exists. Limits would be guesses. |
| Stores keep their changelogs, and share a tree | A manifest with several offsets, and a flush that waits for all. See Kafka Streams below. |
| Up to 256 members, in a shared list | Settings are copied on every read and write. Eight fit in 72 bytes, and a tag need only be a retention: see Flink below. |
| Tags that the job numbers itself | Two members that swap their numbers would swap their rows unnoticed. So a member's tag is its position, and the settings have a hash of the names. |
| Nodes filter a range by its tag | Every cache would have to know ranges with holes. It would spare a member's scan the network, but not the disk. |

## For Flink

This is not built. An operator's states share one store today, as `group, state, key`, and each state with a TTL has a store of its own. A record that touches four states reads four places.

```
value  group  escaped(key, namespace)  00 01  tag  state
list   group  escaped(key, namespace)  00 01  tag  state  offset
map    group  escaped(key, namespace)  00 01  tag  state  the entry's key
```

- **The tag is a class of TTL, and not a state.** Tag 0 has none. The state's id stays a hash, and begins the suffix, so any number of states fit. A ninth TTL gets a store of its own, as now.
- **Timers stay out.** They are read by time, across keys.
- **A family's members must be able to change,** which they cannot yet. States are registered lazily, and a restore may change a TTL. An open at a snapshot must be allowed to add a tag
  or change a retention. That needs `expired_before` for each tag. A state that is registered after the open needs a request that adds a tag. Subtasks must agree on the tags, so the tag should follow from the TTL.
- **Caches need a prefix that ends after the state's id,** as `RangePrefix` ends after the tag. So do the files' bounds of suffixes, or a list's newest elements open every run.
- **`getKeys`, migrations and canonical savepoints** scan one state. They would read all states of the operator, once for each. A savepoint should sort one scan into its states.
- **Old checkpoints** have the old rows. They are copied at the restore, as a shard that a rescale cuts is.

The gain is for operators with several states that are written together: up to one disk read for each state but the first. An operator with one state gains nothing.

## For Kafka Streams

This is not built either. Streams gives each store its own changelog, and restores, trims and compacts them apart, so a family there has several.

- **The manifest has an offset, a changelog's id and a stream time for each member.** Expiry goes by the member's own time. A segment names its member.
- **Rule 2 holds for each member:** its rows are an exact prefix of its log. A flush takes what has come of all, and does not wait for any. The floor is a list.
- **A rebuild, a ceiling or a drop of one member** must remove its rows from shared files. A number in the manifest can hide them: rows of that tag in older runs are dead. Otherwise all members are rebuilt together.
- **Most of `PartitionMeta` becomes a list,** and so does every rule of an open. That is the cost: the repairs are where most bugs have been.
- **Keys must share a prefix.** Key-value stores have the raw key today, and would need the escaped one that windows have. The job must say which stores are keyed alike, or the client must learn it as it learns its prefetches.

The likely gain is the Rust job's, in disk reads, if a prefetch asks for a key's stores side by side. It is less in payments for each core, since a Streams thread's CPU is mostly Kafka's and the JVM's.
A job can have it today without us, by keeping both kinds of row in one store, but then has one retention for both.
