# A pod without a zone label ran with no zone

operate-8 of c591417b. Found by the review of c591417b.

**How it showed.** `--zone=` was accepted, though the manifest says that the node stops.

**Cause.** A blank was read as no zone.

**Fix.** It is refused. A blank variable still counts as unset.

**Test.** `a_zone_is_trimmed_and_lowercased_and_a_blank_or_an_unexpanded_variable_is_refused`.

**Cost.** A node with `--zone=`, or a blank zone in its file, must leave that out.
