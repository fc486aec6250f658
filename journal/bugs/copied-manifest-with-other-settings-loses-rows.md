# A manifest from before a change of retention lost the later rows

f10-6, in [the spares](../spare-manifest.md). Found by an independent tester (a model).

**How it showed.** It was copied back, and the only files of later, trimmed rows were deleted.

**Cause.** The claim kept later rows only if their settings were the same.

**Fix.** It keeps them whatever the settings. An open with their settings puts them back if the log is trimmed.

**Test.** `later_rows_are_kept_though_the_copy_is_from_before_a_change_of_retention`.

**Cost.** None.
