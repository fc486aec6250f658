# On async state, all of a key's windows shared their per-window state

Lead 1 of the report on c591417b's state. Found by a developer (a model) who tried that lead. Fixed.

**How it showed.** A window function kept its last result in `windowState()`, with the blocking `value()` and `update()`. 4,976 rows differed from RocksDB's.

**Cause.** Flink sets such a state's window only for its async calls. For the blocking ones it counts on the backend to take the namespace each time that the state is asked for, as RocksDB's does. Ours kept the first.

**Fix.** It takes the namespace each time. A trigger's state comes the same way.

**Test.** The pipeline `late` of `RocksDbComparisonTest`.

**Cost.** None. What c591417b stored under the wrong window stays there.
