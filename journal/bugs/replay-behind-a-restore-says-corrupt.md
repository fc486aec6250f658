# An owner whose replay was trimmed away behind a restored manifest said "corrupt"

Found by the simulation while trying to break `admitted-1`. Fixed.

**How it showed.** During a replay an operator restored a manifest of a higher offset, and the log was compacted up to that. The open
failed with `Corrupt`, although the next one would have worked.

**Cause.** Such an owner asks its primary whether it has been fenced. The primary had not met the restore yet.

**Fix.** It has the primary read the manifest first.

**Test.** `an_owner_whose_replay_is_trimmed_away_behind_a_restored_manifest_is_fenced`.

**Cost.** One GET for each store of an open that fails so.
