# A checkpoint labelled an unused Avro state with its new schema

f2-1. Found by an independent tester (a model) in [an earlier fix](unused-state-is-relabelled-as-migrated.md). It was never released. Fixed.

**How it showed.** A field was removed, and a checkpoint came before the state's first use. After the next restore, all 100 rows had another field's value.

**Cause.** That fix saved a new snapshot of the restored serializer. Avro's reads the old schema, but names the present one.

**Fix.** The snapshot that was read is saved again, unless a round trip shows that this changes its serializer. To keep its very bytes would need no such test, but Flink writes a savepoint's snapshots itself, from objects.

**Test.** `aStateThatIsSavedBeforeItsFirstUseIsStillMigrated`, with both kinds of snapshot.

**Cost.** By reading, one unused state that holds both kinds, both changed in one restore, still gets the wrong label, as on RocksDB.
