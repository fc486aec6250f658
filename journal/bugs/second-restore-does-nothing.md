# A second restore of a backup did nothing

This is backup-12 of c591417b. Found by the review of c591417b.

**How it showed.** It succeeded, took nothing back, and fenced nobody.

**Cause.** The command took `opened_at_snapshot` for its own work, though that stays through later opens and writes.

**Fix.** That shortcut is gone.

**Test.** `an_empty_cluster_is_restored_from_a_backup_and_the_log`.

**Cost.** A restore that is run again copies the partitions that it had finished too. Name the others to spare that.
