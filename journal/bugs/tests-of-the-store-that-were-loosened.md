# Tests of the store that were loosened, or guarded nothing

Found by the review of c591417b, and by independent testers (models).

| id | how it showed | fix and test |
| --- | --- | --- |
| known-59 | Seed 1020012196 passes without its fix, and no test went through a listing. | `a_listing_does_not_call_a_late_write_durable_before_a_claim_has_copied_its_files`. Random streams of their own would not keep a seed's story: a new request still shifts every later time. So old seeds guard no fix, and `seeds.rs` says so. |
| known-60 | A node that had not seen the newest placement named a mended object, so the test waited for that. | Such a node reads the placement before it reports, for up to 500 ms. The wait is gone from `status_stops_naming_an_object_once_it_is_put_back_and_verified`. |
| known-61 | The mock that takes one write a second limited only leases. | It limits every object again, and a job runs on it. |
| f10 | The oracle took a claim of a spare that was behind for an operator's restore, and then excused lost snapshots, deletes of kept files and offsets that were held back. | It excuses only snapshots that the spare never had. A confirmed snapshot, mark or release must be in the spare. |
| f10 | The simulation's last corruption of a manifest left the spare, so it did not last. | It removes the spare one time in two. |
| f12 | `memory_bound/full_node.rs` passed though no large row was read. | It checks each row that is read, and all four must be read once the floods end. To need one during them failed: 38 were read on 128 MiB, but none on 160, where the same job floods the node. That is not fixed, and nor are the refusals: 2 and 0 of 80 in that run, where the test allows 20. |
