# Where the protocol departs from its first design

[The first design](first-design.md) was checked by a model of one partition, two tasks and two nodes. The
model had no drops, no late requests and no second log. Writing the node meant asking what each of those does.
These five changes came from that reasoning, before any test ran. None has a speed figure.

## The store issues every epoch

**First design.** Where the log issues epochs, the open carries one and it becomes the partition's.
Epochs never start over.

**The problem.** Drop a store whose log was at epoch 57, and make the log anew. Its first owner has
epoch 1, and is refused for ever.

**Options.** Let a drop reset the epoch: then an owner from before the drop can meet its own number
again. Or keep two numbers.

**Chosen.** Two numbers. The store counts its own epoch, which segments carry. The log's epoch only
orders opens, and is forgotten when the changelog's identity changes.

It follows that an import is not always epoch 0. It takes the epoch that is there, which no owner
was ever given. With a fixed 0, an importer from before a drop could write into the new partition.

## Describe tells only of durable epochs

An open without log epochs says "after epoch e". Suppose Describe reported an epoch whose manifest
was still on its way, and the primary then died. That number would be issued again, to a newer owner,
and the older claim "after e" would be let in behind it. So a pending epoch fences segments at once,
but is reported to nobody.

## Reads and drops name an incarnation

"Any copy at or above the floor can serve the owner" is false after a drop. A standby that missed
the drop is at offset 9,000 of the old store, and the new owner's floor is 0.

**Options.** Name the epoch: then the standby must reload after every task move before it can
answer. Or count how often the partition was made.

**Chosen.** The count. A drop names it too: a late copy of a drop request could otherwise destroy
the store that was made after it, perhaps once the log no longer covers it.

## The owner's scans pin nothing

**First design.** An open scan pins the floor.

It need not. Every page at or above the floor, with the tail laid over it, is the same state, and
the task cannot write while it scans. So a slow scan never fills the tail. Only external readers pin
a view, and it is a snapshot with no iterator: the next page is just a narrower range.

## Any size of segment

**Options.** A limit, which a batch job will meet one day. Holding all parts in memory, which lets
one client exhaust a node. Or moving the parts to storage as files that no manifest names yet.

**Chosen.** The last. To the rest of the node such files are one more unflushed batch.
