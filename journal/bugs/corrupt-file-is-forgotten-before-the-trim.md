# A file that was found corrupt is forgotten before the trim

This is f1-3 of c591417b. Found by an independent tester (a model). **Open in part.**

**How it shows.** A command has named a corrupt file, but `stores` gives its partition's durable offset. After that trim no rebuild works.

**Cause.** Only a node's memory knows of a corrupt file, for 15 minutes and 64 partitions. A missing one is always found, by a listing.

**What is fixed.** A node remembers 16 objects of a partition in place of one, and those that a restore finds: `nor_once_a_restore_has_found_a_present_file_corrupt_whatever_is_found_next`.

**What is open.** A restart forgets them, and `backup` tells no node. The manifest would have to name such a file until it is found sound or replaced. That was not built.

**Test.** `a_corrupt_file_holds_the_trim_back_through_a_restart` is expected to fail.
