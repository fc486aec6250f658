# The oracle called a segment stale for an epoch that only a copied manifest had

A fault of the simulation, and not of the store. Fixed.

**How it showed.** Seed 469 failed with "stale segment accepted". A manifest had epoch 13, with which no open was ever answered. It was replaced by hand with one of epoch 12, whose owner went on, and later by the one of 13 again.
The primary accepted that only owner's segment 0.3 s after, and could not know of the copy before its next write.

**Fix.** For a primary that has not met a restore, the oracle takes the lower of the epochs before and after it. It did so already for a late claim. An epoch with which an open was answered always counts.
