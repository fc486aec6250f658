# Plain frames beside gRPC

**Decided.** The Rust client and the nodes call each other in length-prefixed frames on TCP. gRPC stays on the same port,
for Java, health checks and simple clients, and as the fallback to an older node. [protocol.md](../docs/protocol.md#frames)
has the format.
