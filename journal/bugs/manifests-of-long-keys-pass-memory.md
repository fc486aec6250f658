# Manifests with long keys take a node past `--memory`
Found by a developer who was trying to break [the fix for large partitions](loads-of-large-partitions-pass-memory.md). Fixed, at the second attempt.

**How it showed.** We put 30 manifests in the bucket, each of 120 files whose first and last keys had 16 KiB. Reads of those partitions took a node of 128 MiB to 131, and peeks then to 150. With 4,000 files and short keys it was 132.

**Cause.** A first manifest was charged by the number of its entries alone, though a replica keeps their keys. And its GET took its turn by the sizes of the last few, so 16 of any size could come at once.
The replicas that were loaded also kept three quarters of the reserve for good.

**Fix.** A first manifest is charged three times its size, if that is more. A GET whose response is larger than its turn covers is dropped before its body is read, and sent again in a turn of the right size.
One that is larger than all turns together is charged first, or refused as `BUSY`. A manifest of over 1,000 files, or as much in keys, is loaded only if the reserve is free afterwards. The same attacks then reached 125 MiB, and the backstop acted once.

**Test.** `a_partition_of_few_files_with_long_keys_needs_room_to_be_loaded` and `a_manifest_that_is_larger_than_expected_is_fetched_only_if_there_is_room`, in the node's tests.

**Cost.** A second GET, and a closed connection, for a manifest of over 256 KiB that follows small ones, and always for one of over a 32nd of `--memory`.
A node holds fewer large partitions, and refuses them while a flood keeps it in its reserve.

## The second attempt

**How it showed.** On a loaded machine the same attack still took the node to between 129 and 137 MiB. With 96 reads or peeks at a time it reached 159.

**Cause.** It was memory in use, and not pages that the allocator kept.

- The check that a load leaves the reserve free took the charges of other loads for memory that the caches could give up. So loads that ran at once all passed it, and the heap stayed at over 110 MiB.
- A manifest's turn and its charge ended with its GET. A peek then decoded it with no charge at all, on as many threads as were waiting for a core.
- The checks before a delete, and a loaded replica's next manifest, had neither.

**Fix.** What stays is bounded by [a count](many-files-take-a-node-past-memory.md), in place of that check. Every manifest is fetched in a turn, unless its replica's count covers it, and a large one is charged
for its decoding before that turn ends. The attack now reaches 89 MiB.

**Test.** `a_manifest_that_has_been_fetched_is_decoded_only_if_there_is_room` and `readers_load_no_more_files_than_the_limit_whether_at_first_or_by_a_refresh`, in the node's tests.

**Cost.** A claim or a refresh parses its manifest once more. A peek at a manifest of over 500 files or so may be `BUSY` while the node is out of memory, and the deletes of such a partition wait.
