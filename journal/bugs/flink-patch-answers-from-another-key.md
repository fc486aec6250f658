# On Flink 2.3.1, a read was answered from another key

**Symptom.** After `setCurrentKeyForStateAccess(1)`, a map gave the entries of the key before. PyFlink calls that method in `MapState.is_empty()`.

**Cause.** The patch release added the method, whose inherited body does not call `setCurrentKey`. The backend kept using the key that it had serialized last.

**Fix.** Both sync backends override it. `StateAccessTest` shows it, and [flink-versions](../flink-versions.md) says what guards against the next such method.
