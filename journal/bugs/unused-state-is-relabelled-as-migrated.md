# A checkpoint before a state's first use labelled its old rows as new

t2-11, and lead 1 of the report on c591417b's Flink. Found by an independent tester (a model). Fixed.

**How it showed.** A job's own serializer told its format by its snapshot's version. After two restores, 500 cents were read as 5.

**Cause.** The snapshot that had been read was written again, under the present version of its class.

**Fix.** The bytes that were read are saved too, as options of the state's entry, and a restore takes those. Flink writes a savepoint's snapshots itself, from objects, but passes options through.
A first fix chose between the snapshot that was read and a new one of its serializer. Neither is right if `getCurrentVersion` is a constant, or [beside Avro](unused-avro-state-is-relabelled.md). After a scale-in it also gave one label to two versions.

**Test.** `aStateThatIsSavedBeforeItsFirstUseIsStillMigrated`, `aSavepointDoesNotGiveOneLabelToTwoVersions`.

**Cost.** An unused state's serializers are stored twice, and a restore opens each file of a savepoint twice. RocksDB passes over the options, so it still gets the first fix's choice: the label that its own savepoint would have, or a better one.
