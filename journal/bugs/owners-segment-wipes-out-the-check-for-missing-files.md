# An owner's segment wiped out the check for a snapshot's missing files

This is core-2 of c591417b. Found by the review of c591417b.

**How it showed.** While the last owner still wrote, a restore or an open at a snapshot succeeded though a file was missing.

**Cause.** The files were noted as unlisted before the commit. The next check cut that set down to the files of the version that was still current.

**Fix.** They are noted after the commit, and a check reads the version under its lock. An open with a log checks afterwards too, for a predecessor that was put back meanwhile (lead 1 of that report).

**Test.** `an_open_at_a_snapshot_finds_its_file_missing_though_the_last_owner_still_writes`.

**Cost.** None. An open without a log still only lists its snapshot's files, so a corrupt one shows at its first read.
