# One object that no node can read hides a node's later failure to read any

f12-2 of c591417b. Found by an independent tester (a model).

**How it showed.** After one read of such an object, all of a node's GETs of files failed. [It kept its tasks](node-that-cannot-read-files-keeps-its-tasks.md), which blocked.

**Cause.** A node repeated its first failed read until that worked, and discarded later ones. Its peers tried it too, failed, and took it for their own. A node with a failed read was no witness, so soon none was.

**Fix.** A read that no peer can do within 8 s gives way to the others for 14 s, and the meter remembers 16 objects in place of one. A peer with a failed read of its own is a witness, but from its second success in a row, so that luck counts no more than before.
With only the first half, two nodes could keep in step, each asking just when the other was no witness. The test showed that.

**Test.** `a_file_that_nobody_can_read_hides_no_failure_to_read_the_others`

**Cost.** A verdict comes a second later, and up to 11 s later beside a bad object.
