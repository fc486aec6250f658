# How does the stored format change, without an older node ever reading it?

**The problem.** Snapshots put files into the manifest that a node of 0.1.0 does not know of. Protocol buffers pass over unknown
fields, so such a node would read the manifest, write it back without its snapshots, and delete their files. A rolling upgrade and
a way back must still work until somebody decides otherwise.

**Decision.** The cluster has a format, which only `tidemark raise-format` raises. A new cluster starts at the newest.

| where it could be kept | against it |
| --- | --- |
| A flag of each node | Nothing stops an old binary, and two nodes may disagree. |
| A new field of the placement | 0.1.0 would pass over it, join, and write the placement back without it. |
| Only in each manifest | 0.1.0 refuses such a manifest, but would still join and be dealt tasks that it cannot serve. |
| **The placement's first byte, and a marker object** | Two objects must agree. |

0.1.0 already refuses a placement whose first byte it does not know, and a manifest of an unknown format. So the first byte keeps it
out of the cluster, and a manifest that uses a new field says format 2 as a second guard. That number follows from the manifest's
contents, so a manifest without new fields is byte for byte what 0.1.0 reads.

**Who is too old** is read from the leases, where a node says the newest format it knows. A node that takes its lease between that
listing and the raise cannot be admitted, since the raise sets `admits_from`.

**A lost placement** would take the format back. So the empty object `formats/2` repeats it. It is outside `cluster/`, which an old
repair tells operators to delete. A founder takes the highest marker. With no marker, it takes a bucket without manifests for a new
cluster, and any other for format 1.

**A wrong first design** wrote the marker after the placement, and had each planner repeat that. In between nodes already used the
format, and a placement lost just then took it back. Now one placement shuts old nodes out, the marker is written, and a second
placement lets nodes use the format. `no_node_uses_a_format_that_a_lost_placement_would_take_back` fails with the first design.
The marker cannot come first: the raise may yet be refused, and a marker cannot be taken back.

A second mistake: for a moment after the command, nodes that had not yet read the placement still refused snapshots, and told their callers
to run it. A node now lists the markers before it refuses. That was not enough: the Rust client asks for the format first, and 7 of 9 tasks were still
refused in the second after the command. So the command now sends its request to every node, which makes each read the placement.

**What remains.** After a lost placement, a node of 0.1.0 that is the first to start founds a cluster, since it knows of no markers.
It then refuses each manifest that has a new field, so it deletes nothing.

**Checked** by buckets of both formats in `crates/cli/tests/fixtures`, and by `scripts/upgrade`. One run of it from 0.1.0 checked
2.8 million operations under 68 faults with no violation. The raise was refused beside an old node and then made under load. An old node
stayed out, also after the placement had been deleted and a new one founded.
