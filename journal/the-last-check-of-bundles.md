# The last check of bundles

A tester who wrote none of the product read each change since 399d28e0 as it landed, judged the changed tests, recorded what clients sent and got back while nodes failed, and ran the scripts of earlier bugs and the mutants.
[promises](promises.md) has the list, and [an earlier check](check-of-format-4.md) the method. All ran on debug builds, on five cores of a machine whose load was 50 to 360. So no time here is a figure of speed.

**The result so far.** One loss is open, as the known issue O12. The recorded runs found no violation, and every mutant of bundles and images that has ended was caught. The runs on the frozen code are still to come.

## The loss

The fix for an old copy of `cluster/` goes by seals, and [its account](bundles.md) names two cases that get past it, by reading. One of them is real, with default settings.
Of three nodes, one is cut off. Another drains, and the third confirms a commit in a slot that it has just been given. Both stop within the lease, so nobody seals the first.
The placement and the leases are replaced by their copies from before, and the first node wakes. It names only the drained node as that slot's source, and the commit has gone back with no error.

`nor_does_one_that_has_missed_only_a_move` shows it, and is expected to fail. An untried fix is to run the check of [reset-by-terms.patch](alternatives/reset-by-terms.patch) whenever the planner's own lease has lapsed.
