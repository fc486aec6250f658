# A directed test for each past bug

**Decision.** Each past bug has a test that builds its situation by hand, and a small patch that takes its fix out again.
`scripts/mutants` requires the test to pass without the patch, and to fail with it.

**The problem.** The simulation kept the 12 seeds that had once failed. But a seed is one history only for one version of the code. With four
of their fixes reverted, and the guard against a follower's late answer too, all 12 still passed.

| option | against it |
| --- | --- |
| Search for a new failing seed after each change | Each bug had shown in only a few of 10,000 seeds, and those take half an hour of CPU. |
| Directed tests alone | Nothing would show that one can still fail. |
| **Directed tests, and a patch for each** | A patch must follow its lines. So most have no context, and a test checks that each applies and names a test that exists. |

The old seeds still run. To check one patch:

```sh
scripts/mutants lab/mutants/regressions/late-answer-becomes-floor.patch
```

## From [the simulation](simulation.md#bugs-found)

| seed | bug | fix | test |
| --- | --- | --- | --- |
| 4241 | [An abandoned upload's DELETE overtook its PUT, and the file stayed.](../lab/mutants/regressions/delete-overtakes-upload.patch) | Delete it again 45 s later. | `an_abandoned_upload_that_lands_after_its_delete_is_deleted_again` |
| 5206 | [A primary that woke after a takeover abandoned its swap, and its files stayed.](../lab/mutants/regressions/abandoned-swap-leaves-files.patch) | Read the manifest back in the background. Since bundles, note the partition for a scan. | `an_old_primary_that_abandons_its_flush_at_any_step_leaves_no_orphan`, and since bundles `a_flush_that_is_abandoned_at_any_step_is_noted_too` |
| 1000001062253 | [A range in reverse read ahead past the start of its file, and ended early.](../lab/mutants/regressions/reverse-range-ends-early.patch) | Read no more blocks than are left. | `a_range_in_reverse_that_reads_ahead_to_the_start_of_a_file_misses_no_row` |
| 1000001075618 | [A hot set brought back a deleted row, since a half-done compaction had made an older run look newer.](../lab/mutants/regressions/hot-set-revives-unreached-row.patch) | The manifest says from when such a run has only some rows. | `a_row_that_a_compaction_had_not_reached_when_it_was_cut_short_stays_deleted` |
| 3000000000546 | [A file that only a snapshot kept came back after its delete, by a late repeat of its upload.](../lab/mutants/regressions/kept-file-forgets-late-upload.patch) | Queue the later deletes when it leaves the current runs. | `a_repeated_upload_that_lands_after_the_release_of_its_snapshot_is_deleted_again` |
| 81053228 | [The planner moved tasks minutes after they had fallen idle.](../lab/mutants/regressions/idle-tasks-move-late.patch) | [Spread idle slots only after a change of members.](lasting-load.md#tasks-that-fall-idle) | `tasks_that_fall_idle_stay_where_they_are_until_a_node_joins` |
| 28 | [`verify` took a store that was opened meanwhile for another log's.](../lab/mutants/regressions/verify-before-first-open.patch) | Say that there is no such store. | `verify_does_not_take_a_store_that_is_opened_meanwhile_for_another_logs` |
| this work | [That fix missed a store that was dropped and made anew from another log meanwhile.](../lab/mutants/regressions/verify-while-store-is-replaced.patch) | Before reporting corruption, check the incarnation again. | `verify_does_not_report_corruption_if_the_store_and_its_log_are_made_anew_under_it` |
| 494, 1979 | [`verify` reported corruption when the log was compacted or trimmed under it.](../lab/mutants/regressions/verify-while-log-forgets.patch) | The rows count as not compared. | `verify_compares_no_rows_if_the_log_forgets_records_under_it` |
| 699 | [The first fix of that missed log compaction up to exactly the offset compared.](../lab/mutants/regressions/verify-compacted-to-its-offset.patch) | Any log compaction counts. | `verify_compares_no_rows_if_the_log_is_compacted_to_exactly_its_offset` |
| a later run | [The second missed a trim up to where log compaction had reached.](../lab/mutants/regressions/verify-trimmed-to-its-compaction.patch) | Any trim counts too. | `a_compacted_log_that_is_trimmed_under_verify_is_not_compared_and_not_corrupt` |
| 103 | [An old owner whose replay was trimmed away said "corrupt".](../lab/mutants/regressions/old-owner-says-corrupt.patch) | Ask the log first, and say "fenced". | `an_old_owner_whose_replay_is_trimmed_away_behind_a_new_one_is_fenced` |
| 1930 | [A second rebuild took the first's progress for a malformed reply.](../lab/mutants/regressions/second-import-says-corrupt.patch) | Say "fenced". | `an_import_that_finds_another_filling_the_store_is_fenced` |
| reading | [Log compaction overtook a replay, and a row outlived its delete.](../lab/mutants/regressions/compaction-overtakes-replay.patch) | Look at the log's extent after each read. | `a_replay_that_compaction_overtakes_stops_the_open` |
| 187, 436 | [That check also stopped a replay from empty that had read nothing yet.](../lab/mutants/regressions/empty-replay-is-stopped.patch) | Read again. | `an_overtaken_replay_from_empty_goes_on_only_if_it_has_read_nothing_and_can_start_again` |
| with that check | [A rebuild went by the log's extent from before its drop.](../lab/mutants/regressions/rebuild-uses-old-extent.patch) | Ask again after the drop. | `a_rebuild_goes_by_the_log_as_it_is_after_the_drop` |
| with that check | [A rebuild whose replay was trimmed away behind an owner said "corrupt".](../lab/mutants/regressions/overtaken-rebuild-says-corrupt.patch) | Look at the epoch, and say "fenced". | `a_rebuild_whose_replay_is_trimmed_away_behind_an_owner_is_fenced` |
| 8991 | The simulation removed a partition's last object, which no store could notice. | Faults leave one. | Its subject went with the manifests of single partitions. |
| 9120 | [The simulation wanted a dropped store at the log's end, though its owner had only made empty commits.](../lab/mutants/regressions/simulation-expects-dropped-store.patch) | Wait until it is written again. | `owners_are_not_sent_to_rest_while_a_dropped_partition_has_only_empty_commits` |
| 1 seed of 200 | Storage's gate woke its waiters at random, so a seed did not replay. | Wake them in order. **Later** [the limiter](storage-limiter.md) replaced the gate. It wakes nobody, so the patch went too. | `lanes_take_turns_and_each_goes_on_in_the_order_in_which_its_attempts_came` |

## From [chaos](chaos.md) and [the last check](last-check.md)

| found by | bug | fix | test |
| --- | --- | --- | --- |
| seeds 32, 42 | [An old primary's upload landed after the new primary's only orphan scan, and stayed.](../lab/mutants/regressions/one-orphan-scan-after-claim.patch) | Scan for 45 s after a claim. | `an_idle_primary_finds_a_dead_primarys_upload_that_lands_after_its_first_orphan_scan` |
| reading | [An old hot set brought back a row that a half-done compaction had removed.](../lab/mutants/regressions/hot-set-revives-deleted-row.patch) | A compaction's stage takes the latest edition of all its inputs. | `a_row_that_a_compaction_removed_before_it_was_cut_short_does_not_come_back_with_the_hot_set` |
| a test | A review of the disk's places ran before the file that caused it was counted. | Count first. | None any more: [chunks](chunks.md) replaced the review. |
| the benchmark | [An owner sent its whole tail again and again to a primary with no lease.](../lab/mutants/regressions/whole-tail-to-primary-without-lease.patch) | Ask with one segment. | `a_primary_without_a_lease_is_asked_with_one_segment_and_not_with_the_whole_tail` |
| seed 910006 | [A drain waited for minutes for nodes that never got warm.](../lab/mutants/regressions/drain-never-ends.patch) | `--drain-timeout`. | `a_drain_waits_for_its_timeout_and_no_longer_for_nodes_that_never_get_warm` |

## From [the fuzzer](fuzzing.md#what-was-found)

| found by | bug | fix | test |
| --- | --- | --- | --- |
| reading | [16 MiB of empty requests decoded into 1.26 GB.](../lab/mutants/regressions/empty-requests-fill-memory.patch) | Count the entries first. | `too_many_empty_entries_of_any_list_are_refused` |
| `tree-checksummed` | [Rows out of order behind a good checksum stopped each primary that compacted them.](../lab/mutants/regressions/unsorted-rows-stop-node.patch) | A compaction checks its input. | `rows_out_of_order_behind_a_good_checksum_fail_their_compaction_and_not_the_node` |
| `cluster-checksummed` | [A placement that admits nobody made nodes draw new ids for ever.](../lab/mutants/regressions/placement-bars-everyone.patch) | It is corrupt. | `a_placement_that_no_planner_could_have_written_is_corrupt` |
| `cluster-checksummed` | [The highest version overflowed in the planner.](../lab/mutants/regressions/placement-version-overflows.patch) | Plan no further. | `no_placement_follows_the_highest_version` |
| `cluster-checksummed` | [A placement with a blown-up list took 97 MB.](../lab/mutants/regressions/placement-of-any-length.patch) | Limit its slots, and seat no member twice. | `a_placement_that_no_planner_could_have_written_is_corrupt` |
| `cluster-checksummed` | [A lease or a placement of any size was decoded.](../lab/mutants/regressions/cluster-object-of-any-size.patch) | Decode nothing over 4 MiB. | `an_object_over_4_mib_is_not_decoded` |
| seed 3680 | [A claim panicked on a forged manifest whose open files fell out of order.](../lab/mutants/regressions/forged-manifest-stops-node.patch) | It is corrupt. | `a_manifest_that_gives_open_files_each_others_bounds_is_corrupt` |
| seed 1991 | [8,193 waiting requests to verify took 90 MB.](../lab/mutants/regressions/waiting-verifies-fill-memory.patch) | Make each check only when its turn comes. | `a_request_to_verify_takes_under_2_kb_while_it_waits` |

## From [the target of a move](move-target.md)

| found by | bug | fix | test |
| --- | --- | --- | --- |
| `failover` | [A move's target took over below the floor.](../lab/mutants/regressions/move-target-below-floor.patch) | The handover waits for it. | `no_read_finds_the_new_primary_below_its_floor` |
| a review | [The floor waited for a slow target, and held up the owner's flushes.](../lab/mutants/regressions/floor-waits-for-slow-move-target.patch) | It waits for the standby alone. | `a_move_target_that_cannot_keep_up_does_not_hold_up_an_owner_that_is_in_no_hurry` |
| reading | [A standby's answer from before a drop became the floor, and the owner stopped.](../lab/mutants/regressions/late-answer-becomes-floor.patch) | Ignore answers of an earlier incarnation. | `a_standbys_late_answer_from_before_a_drop_stops_no_owner_that_is_in_no_hurry` |
| `failover` | [A node that woke took its own pause for a hung disk.](../lab/mutants/regressions/pause-taken-for-hung-disk.patch) | The disk gets another deadline. | `a_pause_of_the_whole_process_is_not_taken_for_a_hung_disk` |

## From [balancing](lasting-load.md)

| found by | bug | fix | test |
| --- | --- | --- | --- |
| the default flush age | [The planner kept moving tasks between healthy nodes under even load.](../lab/mutants/regressions/planner-chases-swings.patch) | A move must have been worth making for two minutes. | `equal_tasks_never_move_though_their_reads_swing_with_each_flush` |
| seed 1020012196 | After a restore by hand, a late write was called durable. | Its offset is held back until a claim. | Its subject went with the manifests of single partitions. |

## Found by a review

| found in | bug | fix | test |
| --- | --- | --- | --- |
| [a drop and its replay](bugs/changelog-trimmed-during-its-check.md) | [A trim of the log lost rows.](../lab/mutants/regressions/trim-overtakes-replay.patch) | The manifest keeps the old runs meanwhile. | `a_rebuild_loses_no_row_whenever_the_log_is_trimmed` |
| [a change of `cleanup.policy`](bugs/log-compaction-turned-off-hides-a-forgotten-delete.md) | [A deleted row was back.](../lab/mutants/regressions/compaction-turned-off.patch) | The manifest says how far the log was compacted. | `nor_does_it_if_log_compaction_is_turned_off_and_the_checkpoint_has_expired` |

## From [`cold-cache`](cold-targets.md)

| found by | bug | fix | test |
| --- | --- | --- | --- |
| a trace | [Long polls filled the quota with the segments of their messages.](../lab/mutants/regressions/poll-counts-its-message.patch) | A poll counts for its names. | `polls_do_not_fill_the_quota_with_the_segments_that_came_beside_them` |
| a trace | [Beside a full row cache, flushes ran one at a time.](../lab/mutants/regressions/flushes-one-at-a-time.patch) | They have a quarter of the reserve. | `without_a_disk_flushes_run_side_by_side_in_the_last_half_of_the_reserve` |
| no bug | [An image that comes back for its turn skips the later runs.](../lab/mutants/regressions/image-skips-runs-in-its-turn.patch) | | `an_image_that_comes_back_for_its_turn_has_the_later_writes_and_deletes` |

## Without a patch

- **Costs, with no wrong answer and nothing stuck:** a read's first round of 256 lookups, the limit on resident memory, and disk reads that nobody waited for.
- **The limit of 64 verifies at a time.** Its test checks only that a request is small while it waits.
- **Two races between threads** that a review found in the floor's wait for a move target. That wait is gone. The standby's keeps the same lock, and no test shows that it must.
- **A corrupt placement** needed [a command](lost-placement.md), which has tests of its own.
- **Two that only their seeds show,** on 1f620e7. A catch-up that yielded at every block kept dead files for ten minutes (1000001072029). And a standby that had inherited
  open files from an earlier replica never called itself warm (1000001072429).
- **Bugs of the checker, the stand-ins and the Java client.**
