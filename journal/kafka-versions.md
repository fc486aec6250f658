# One jar for every Kafka Streams

**The decision.** The library is compiled against 4.4, and runs on 3.9 to 4.4. `StreamsVersion` names each difference. Where Streams
lacks a hook, one small class stands in for it. [The matrix](kafka-matrix.md) tests the jar that is shipped.

## The problem

Only 4.3 and 4.4 ran, with the classic protocol, and Spring Boot pins 3.9, 4.1 or 4.2. A job with protobuf 3.21 stayed in REBALANCING for good.

## Where a restore starts, before 4.3

Those versions do not ask a store for its offset (KIP-1035). Only the last option was built.

| option | why not |
| --- | --- |
| Write Streams' checkpoint file | RocksDB would take our offsets for its own after a switch back, and skip records. |
| Set the offset in Streams' state manager, in `init` | Each store's open would wait for the one before, on the stream thread. |
| Replay with our own consumer, and hide the changelog from Streams | Restore listeners would see nothing, and that consumer is shared and slow. |
| **Move the restore consumer to the store's offset whenever Streams seeks** | Chosen, and since done on every version. Streams' checkpoint files say "unknown" for the store. At first it said that it was not persistent, which [an adapter hid](bugs/plain-supplier-loses-its-state.md). |

Streams then reads the changelog's end while the open is still under way. So the client no longer assumes that all it saw at the open was
restored, and verifies that gap too. Without transactions, a zombie's last records may fall between those two ends, and an idle owner
would wait for Streams to restore them. So the restore consumer also tells the store when Streams has stopped reading.

## The other differences

- **`group.protocol=streams`** makes its consumer without the client supplier. An internal setting wraps it. A member keeps its id when it is fenced, but joins
  again only after a poll has closed its tasks, which cancels their opens. So membership still confirms an open.
- **Binary differences** were found by resolving each of our references in each version's jars. One was unforeseen: the method that adds a store's metric changed its return type in 4.1.
- **Protobuf and gRPC are relocated.** The example has protobuf 3.21 and gRPC 1.53, so each of its tests shows that they do not clash.
- **Spring** always passes a client supplier, so an auto-configuration hands it ours.

## Stores that stay local

Streams says only at `init` that a store is global or has no changelog, so every store is a proxy that can still turn into RocksDB's. By then the record cache has been
built for our single segment, and would merge scans of many keys in the wrong order. The client sets that one private field. Refusing such stores would have refused
most windows with logging off.

`TopologyTestDriver` is recognised on the call stack, and gets the stock store itself, with no proxy. Nothing that it passes to a store tells it from a
job that forgot `Tidemark.configure`, and that job must fail.
