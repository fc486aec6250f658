# One backend for three releases of Flink

**The problem.** Flink 2.3.1, a patch release, added `setCurrentKeyForStateAccess` to a class that the backend extends. Its inherited body changes the key
without telling us, and we keep the serialized key, so a read for key 1 gave key 2's value. PyFlink's `MapState.is_empty()` calls it. We ran on any version, and tested 2.2.1 and 2.3.0.
Many teams also still run 1.20, for which the backend had 25 compile errors outside its async part.

## New methods

| option | verdict |
| --- | --- |
| Override the one method, by calling `setCurrentKey`. | Wrong: Flink added the method so that the key's listeners are not told. It would also run our prefetch on PyFlink's thread. |
| Compare the key with the serialized one in each call. | It costs every call, and a job may change its key's object, which RocksDB ignores. |
| **Override it, and list every method that we inherit.** | `InheritedMethodsTest` fails when a new Flink adds one, so somebody reads it. The list has about 100. |
| **Refuse a minor release that is not tested.** | Chosen too. A patch cannot be refused, so the list is the only guard for those. |

Two more methods were of the same kind. `getExclusiveCheckpointDir` is now passed on by our wrapper of the metadata's stream. `getKeysAndKeyGroups` is abstract in 2.4.0.
The sync backend has it, but the wrapper for `tidemark.sync: rocksdb` cannot pass it on until the jar is compiled against 2.4, so 2.4 is refused.

The jar is compiled against 2.3.1, and those same classes are tested on 2.2.1. Before, that lane compiled its own.

**What could not be tested.** Only part of the newest patches could be downloaded. The tests have the runtime of 2.3.1 with the test suites, RocksDB and SQL of 2.3.0;
and the runtime of 1.20.5 with those of 1.20.3, and the S3 plugins of 1.20.0. Nothing of 2.2.2 or 1.20.6 could be had, nor 2.4.0's test suites.
By their sources, 2.2.2 adds the same methods as 2.3.1, and 1.20.6 changes nothing in `runtime/state`.

## Flink 1.20

| option | verdict |
| --- | --- |
| One jar, with reflection. | The constructors of Flink's base classes differ, and a constructor's call cannot be chosen at run time. |
| A second module with a copy of the sources. | Every fix twice. |
| **The same sources, and four small classes for each line of Flink.** | Chosen: `src/main/flink-2` and `src/main/flink-1.20`, and the profile `flink-1.20`. The second has about 110 lines. |

The tests are shared in the same way. On 1.20, Flink's own suites, the comparison with RocksDB through restores, the audit under faults and the SQL comparison all pass, as do the tests of everything that reads a private field.
Five classes are left out, since they use async state or checkpoints of Flink 2.

- **A wrong guess:** that the private fields would differ. All that sync state uses are the same in 1.20.
- Flink 1.20 cannot add or remove a TTL. Our own converter could, and did for value states. Lists and maps would have needed a second check of compatibility, so all three are refused, as on RocksDB.
- Not tried: a savepoint of 1.20 on Flink 2, and Java 11. The client uses records and other features of Java 17 throughout.

## On the way

With three test JVMs in place of two, `CheckpointTest` ran after `SettingsTest` and failed. That had begun a checkpoint for a job without a name, which no real job can do,
and every later release in the process then threw on that null. The comparison now takes a null.
