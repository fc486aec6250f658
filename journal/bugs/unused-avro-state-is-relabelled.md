# A checkpoint labelled an unused Avro state with its new schema

f2-1. Found by an independent tester (a model) in [an earlier fix](unused-state-is-relabelled-as-migrated.md). It was never released. Fixed.

**How it showed.** A field was removed, and a checkpoint came before the state's first use. After the next restore, all 100 rows had another field's value.

**Cause.** That fix saved a new snapshot of the restored serializer. Avro's reads the old schema, but names the present one.

**Fix.** The [very bytes](unused-state-is-relabelled-as-migrated.md) that were read are saved again. A first fix chose between two snapshots. With real Avro beside a serializer that had a new version, it read `[30, 7, 500]` as `[1, 0, 3000]`.

**Test.** `anUnusedAvroStateKeepsTheSchemaThatWroteIt`.

**Cost.** As for that fix.
