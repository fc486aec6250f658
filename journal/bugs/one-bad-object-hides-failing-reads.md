# One object that no node can read hides a node's later failure to read any

f12-2 of c591417b. Found by an independent tester (a model).

**How it showed.** After one read of such an object, all of a node's GETs of files failed. [It kept its tasks](node-that-cannot-read-files-keeps-its-tasks.md), which blocked.

**Cause.** A node repeats its first failed read until that works, and discards later ones.

**Fix.** **Open.** None was built. A read that fails for the peers too should give way to the next.

**Test.** None yet.

**Cost.** None yet.
