# A disk cache by default

**Decision.** A node with no flags caches up to 10 GiB in `~/.cache/tidemark/port-PORT`, and leaves a tenth of that
disk free, up to 10 GiB. `--cache-dir none` turns it off. A default folder that cannot be used costs a warning.

**Later:** a node empties that folder when it stops. See [safe-defaults](safe-defaults.md).

**The problem.** The default was no disk cache, and every read that missed memory then cost a GET. Nearly all our figures are from nodes that
have one, so a user who gave no flags met a slower store than the one we describe.

The options were reasoned about. Only the chosen ones were built.

| the place | against it |
| --- | --- |
| `/tmp` | Often a tmpfs, and cleaned behind the node's back. Other users can make the folder first. |
| the working directory | It changes from one start to the next, and is often a checkout or `/`. |
| `/var/cache` | Only root may write there. It serves where there is no `HOME`. |
| **the XDG cache folder** | A home folder may be on a network. The node does not notice that. |

| the name | against it |
| --- | --- |
| the first number that is not locked | After two nodes restart, each may get the other's files and evict them. |
| the cluster's id, or the whole address | Each new bucket or address abandons a folder. |
| **the port**, and a number if that is locked | A node that changes its port abandons a folder. Nodes on port 0 take whichever is free. |

| the size | against it |
| --- | --- |
| half of what is free at the start | Three nodes that start together fill the disk. |
| a fixed size alone | It fills a small disk. |
| **a fixed size, and a reserve** that is checked before each write and five times a second | 10 GiB is too little for a large job, which must still set its own. |

A folder that the user names has no reserve, as before: its disk was set aside for it.

The lab's harness turns the cache off for every process that it starts, unless that names a folder. So tests, chaos,
`tidemark dev` and the scenarios run what they ran before, and write nothing outside their own folders.
