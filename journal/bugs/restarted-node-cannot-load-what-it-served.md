# A node that starts again cannot load all the partitions that it served

Found by a tester who was trying to break [the charge for manifests](manifests-of-long-keys-pass-memory.md), which had made it worse. Fixed.

**How it showed.** A node of 128 MiB wrote and served six partitions of 12,500 files. After a restart the sixth stayed `BUSY`, where the build before that fix loaded all six. Neither build loaded
one partition of 55,000 files, which the node had written too. No row is lost: a node with more memory can load them.

**Cause.** A first load was charged twice what stays for each entry, and a flush's manifest names each file twice, to be able to undo it. A large load also had to leave the reserve free.
A partition that grew by flushes was held to neither.

**Fix.** [One count](many-files-take-a-node-past-memory.md) now bounds both, and writes stop at three quarters of the limit for loads. It does not depend on the order of the loads, or on who asks.
An earlier fix let a partition's owner load it into the reserve. It was undone, since any reader can name an incarnation as owners do, and reads alone then took a node of 128 MiB to 141.

**Test.** `a_partition_that_a_node_has_served_is_loaded_again_in_the_same_room` in the node's tests, and `what_was_written_is_loaded_again_in_any_order` in the tree's.
The first used to expect a flush to succeed with no memory left. It now writes until it is refused, and restarts the node with only the room that its files were counted for.

**Cost.** That of the count. What a larger node or an earlier build has served may not fit: those tasks move to a node that has room, or wait and are reported.
