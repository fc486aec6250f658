# Commands believed a node that could not join

operate-4 of c591417b. Found by the review of c591417b.

**How it showed.** With a node of 0.1.0 in `--nodes` after `raise-format`, `stores` called sound jobs corrupt, and `drop --snapshots delete` left the snapshots.

**Cause.** The first seed to answer was asked, member or not, and no call named a cluster.

**Fix.** Only a member whose lease runs is asked, by its cluster's id. Seeds of two clusters are refused, if both answer within 250 ms of each other. `--snapshots delete` no longer depends on a listing.

**Test.** `stores_believes_no_seed_that_has_no_lease_and_none_of_two_clusters`.

**Cost.** A seed that hangs costs each listing 250 ms. Listings wait, up to their timeout, while no seed has a lease.
