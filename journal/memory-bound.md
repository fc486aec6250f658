# How does `--memory` come to bound the whole process?

**The decision.** Work takes its memory from one ledger before it starts, and a thread sets that ledger to a
measurement every few milliseconds.

## What is left

What libraries allocate unasked is seen only by the next measurement.
