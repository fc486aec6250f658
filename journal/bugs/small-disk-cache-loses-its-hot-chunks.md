# A small disk cache lost its hot chunks when all rows were rewritten

This is known-50 of c591417b, with the tests of known-63. Found by the twelfth check. Fixed in part.

**How it showed.** 4,000 hot reads cost 412 GETs in place of none. A test with 12 MB of rows on a disk of 6 MB repeats it, if files are large for the disk.

**Cause.** A new file was written whole, and kept its cold chunks until others had followed it. If two did not fit beside the hot chunks, those were evicted. One that was larger than the disk was not cached at all.

**Fix.** A file of over an eighth of the disk evicts no hot chunk for its cold ones. If it does not fit otherwise, only its hot chunks are written. It also gives up its cold ones as soon as room is needed.

| files of | misses in four rewrites, before | after |
| --- | --- | --- |
| 2 MiB | 46 | 8 |
| 4 MiB | 157 | 0 |
| 8 MiB | 156 | 0 |

**Test.** `so_they_do_if_new_files_are_large_for_the_disk`. The loosened tests are strict again: the first size of disk is back beside the doubled one, one miss must start a download, and `a_standbys_hot_chunks_keep_their_room_however_many_cold_files_come` holds admission.

**Cost.** On such a disk, the first read of a new file's cold chunk misses.

**Open.** Each rewrite spreads heat to the neighbours of a hot chunk: from about a tenth of a file to two fifths in three rounds. The disk then fills with such chunks, and evicts some that are read.
Without the periodic ageing it was 17 misses, so that is not the cause. `and_however_far_rewrites_spread_their_heat` is expected to fail.
