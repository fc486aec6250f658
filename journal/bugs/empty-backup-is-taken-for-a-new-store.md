# After an empty backup was restored, a trimmed log was skipped in silence

Found by a tester who tried to break [an earlier fix](rebuild-hides-a-gap-in-the-log.md). Fixed.

**How it showed.** A manifest from between a store's first open and its first flush was restored, after the changelog had been trimmed. The job did not stop, and read a committed row as absent.
`rebuild` said "is rebuilt". With a backup from one commit later, both stop.

**Cause.** A store at offset 0 may begin its replay wherever the log starts, since a new one must. Nothing told the backup from a new store.

**Fix.** The fence outlasts a restore, so it now keeps the offset from which the partition's rows came. The manifest has that too: it is the log's start at the last open that found the store empty.
A claim that finds an empty manifest under such a fence marks it as an unfinished replay from that offset, with nothing to put back, as after the drop of a corrupt manifest.
So every open, import and rebuild stops if the log starts above it, in either client, until a newer backup is restored or the store is dropped.
While a backup is set aside, [the rule for that](empty-store-gives-up-a-backup-that-is-set-aside.md) applies instead.

The fence is told only once the first flush has won, and before that is reported durable. So a store that has never had a durable row still begins wherever its log starts.
`tidemark drop` gives the rows up, and the fence forgets them: an empty backup that is restored after a drop is a new store.

**Test.** `an_empty_backup_does_not_skip_what_the_log_has_lost`, and the others in `empty_backups.rs`.

**Cost.** A store's first flush waits for one more PUT. Manifests have a new field and fences two, which an earlier build skips, and leaves out when it writes. A store that an earlier build began counts
as having rows from offset 0, from its first commit under this one. A `rebuild` of such a backup drops the empty store before it fails.
