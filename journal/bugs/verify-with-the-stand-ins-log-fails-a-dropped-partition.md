# `verify --logs` fails a dropped partition that keeps snapshots

f16-4 of c591417b. Found by an independent tester (a model).

**How it showed.** It exits with 1 and checks no file. With `--kafka`, or with no log, it works. Only the lab's stand-in for the log has the fault.

**Cause.** The command pairs every partition that the stand-in has with a store.

**Fix.** **Open.** None was tried.

**Test.** None.

**Cost.** None.
