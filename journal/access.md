# Who may come in, and how much they may hold

**The problem.** Anyone who reached a node could read or drop any store. And the limits that existed were
for one stream, while anyone could open more streams: 100 connections that each sent most of a 15 MB
message made a node hold 1.6 GB. Whatever is done about both is paid at over 100,000 requests a second.

## Tokens

| option | for | against |
| --- | --- | --- |
| Signed tokens (JWT) | Nodes need only a key, and tokens can expire | Revoking one needs a list on every node after all. Expiry needs a wall clock, which nothing else in the store does |
| Rights in client certificates | One mechanism | Rights change more often than certificates. Awkward from a browser or a script |
| The keyring in the bucket | Nothing to distribute | Revoking would wait out an outage of storage |
| **Random tokens, and a file of their digests** | The file is no secret, and revoking is deleting three lines | The operator brings it to every node |

A token is looked up once, as its stream opens. A request then costs a `match` and the comparison of one
name. A small task for each stream sleeps until the keyring changes, and ends the stream if its grant has.

The plan had three rights. Two more came from asking what each would otherwise have to be given:
Prometheus would have needed `read` for all jobs, and so every card; and `Follow`, which makes a standby
believe a manifest, would have come with `admin`.

Files are polled, four times a second, since notifications miss Kubernetes' swap of a linked folder. A
change counts once it has been seen twice. Otherwise half a keyring, caught while it is copied, would parse
and revoke the other half.

## Limits

A fixed limit for each connection bounds nothing, and one for the whole node lets the greediest caller take
it all. So every limit is shared, and whoever holds most gives way. There are two ways to give way:

- **Memory that frees itself is refused.** Requests that wait have deadlines. A token may hold three times what is
  left, as ports share a switch's buffer, so no share needs configuring. What it holds stays counted when its
  connection closes; otherwise it could connect again and start over.
- **Memory that does not is taken back.** An idle stream keeps the buffer of its largest message. Refusing
  new streams would lock a job out behind its own idle ones for good, so its heaviest connection is closed.

That needs a handle on each connection, so the node runs hyper's HTTP/2 itself and not tonic's server. An
HTTP/2 window is memory that we cannot see being filled, so a new connection's is 64 MiB divided by the number open.

A debug build with the default limits, one run each. An honest job wrote and read during each:

| the attack | connections | resident memory |
| --- | --- | --- |
| most of a 15 MB message, with the limit lifted | 100 | 1.6 GB |
| the same, with it | 100, and 3,000 | 0.60 GB, 0.61 GB |
| a handshake and half a frame, with no token | 5,000 | 0.13 GB |
| 2,000 reads of 1 MB that wake together, never read | 10 | 0.18 GB |
| small messages of 5,000 requests, never read: **first version** | 3,000 | **6.4 GB** |
| the same, now | 1,000 | 0.50 GB |
| small messages that just fill each window | 3,000 | 1.3 GB |

**The wrong guess** is in bold. We counted messages by their size on the wire, and every test passed. But a
stream whose replies are not taken stops half way through a message that is decoded already, at 20 times
that size. Only reading the process's memory under attack showed it; our own counters said 0.49 GB.

Going through the requests one by one found three more things that a mere reader could pile up: names of
partitions that do not exist, listings of the bucket, and reports, which are made on the threads that flush.

To see that the tests can fail, six defences were taken out at once: a right, the secrecy of the header, the
end of revoked streams, and the limits on decoded requests, waiting requests and scans. The test of each failed.

## AWS profiles

`object_store` knows AWS's variables and its metadata services, but not `~/.aws`. The `aws-config` crate does,
and brings a second HTTP stack and a client for STS to do it. We read the two files ourselves, and leave
roles and single sign-on to the `aws` command, which whoever has such a profile has too.

What TLS costs is in [performance.md](early-measurements.md#tls).
