# A checkpoint before a state's first use labelled its old rows as new

t2-11, and lead 1 of the report on c591417b's Flink. Found by an independent tester (a model). Fixed.

**How it showed.** A job's own serializer told its format by its snapshot's version. After two restores, 500 cents were read as 5.

**Cause.** The snapshot that had been read was written again, under the present version of its class.

**Fix.** The snapshot is written and read back. Only if that changes the serializer that it restores, a new snapshot of the right one is saved. To do that always, as RocksDB does, [broke Avro](unused-avro-state-is-relabelled.md).

**Test.** `aStateThatIsSavedBeforeItsFirstUseIsStillMigrated`.

**Cost.** None.
