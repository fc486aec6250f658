# After an import, a job stopped for good on "this cluster never had the store"

t8-1 and t8-2, found by an independent tester (a model). Both came with [the check for a lost store](drop-before-a-restore-lets-a-job-start-empty.md#on-an-empty-cluster), and were never released.

**How it showed.** Both need a trimmed changelog whose records expire.

1. The import took a key-value store's keys for windows. The job then stopped at each start, and no command helped.
2. On a new cluster the error advised `tidemark import JOB`. That passed over an empty changelog in silence, and the job stopped again.

**Cause.** The check took the checkpoint of the wrongly named import for that of a lost store. And an import cannot tell the kind of a changelog that has no record, nor be told that it is a key-value store's.

**Fix.** A cluster that has had the store under another kind's name has not lost it. The error gives `--store` with the store's name and kind. `NAME.kv` names a key-value store, and the import warns of each store that it leaves out.

**Test.** `FirstImportTest`, which runs the command that the error names.

**Cost.** Two more requests before such a stop.
