# A mirrored task was thought to lose its input position

**Found by** reading, in a check of the promises. The review of c591417b listed it as known-21, since it had never been run.

**The suspicion.** In a mirror, the position names other topic ids. With changelogs that have no record, an open would take that for a reset.

**Result.** c591417b no longer has it. Since [opens stop and ask](../stop-and-ask.md), that open fails until an operator runs `tidemark position --keep`. No code changed.

**Test.** `a_mirrored_task_with_empty_changelogs_keeps_its_position`.
