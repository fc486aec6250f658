# Other people's storage

**The decision.** `object_store` is given an HTTP client of ours. It sees each failure's status, headers and body, and tells an absent
object from an outage and from a mistake. It also replaces connections that have gone silent.

## The problem

All tests ran on our own stand-in and on moto. Runs on MinIO, Ceph and behind proxies showed that:

- `object_store` turns every 404 into "not found", and a 404 to `If-Match` into "precondition failed". So a missing bucket was a write conflict, and
  ten seconds of a proxy's 404 were a deleted cluster. It drops a redirect's headers, and we dropped its errors' sources.
- Ceph 16 refuses an ETag with quotes in `If-Match`. No node started.
- GCS takes one write a second to an object, and a lease is renewed every second. Behind a proxy with that limit, 44% of an idle cluster's requests failed.
- When a NAT forgets its connections, each of a node's 260 idle ones cost a request its timeout.

## Naming the cause

- **Read `object_store`'s errors.** They have the status and the body, but not `x-amz-bucket-region`. Not built.
- **An HTTP client of ours.** Chosen. It quotes only an error's code and message, since S3's `SignatureDoesNotMatch` repeats the session token.
- **Confirm each unknown 404 by a listing.** It would suit any server, at a second request. Not built: of five real servers, only GCS's emulator
  lacks the code, and its wording is accepted on `gs://`.

A mistake stops a node's start, and never a running node, for which it is an outage: a right can be given back, and a restart would lose its caches.
A closed port and an unknown name stay outages, since a cluster's storage often starts beside it. The region is named and not followed: that is one
variable, where following would mean building every client again.

## Silent connections

600 tasks open at once, which fills three nodes' pools. Then a proxy drops all that the existing connections carry.

| | last lapsed lease or blocked task |
| --- | --- |
| before | after 32 s |
| pools are replaced | none at all |

- **TCP keepalive, or a short idle timeout.** Keepalive is on already, and a proxy acknowledges it. A short timeout loses the warm pool that a burst of misses needs. Not built.
- **Replace every pool at any slow request.** One slow GET in a quiet pool would cost the busy pools their connections. Not built.
- **Replace a pool that has had no answer since some request went silent.** Chosen. A pool that has never had an answer has no idle connection, so an outage replaces each only once.

A request is silent after a second, or three times the last answer's time, so that slow storage keeps its connections. A wrong guess: that
needed no upper bound. On a busy machine the last answer took over a second, every request was then dropped by its 3 s timeout before it counted as silent, and
no answer came to correct the estimate. The bound is 2.5 s.

## Bare ETags

- **Always bare.** The standard wants quotes, and a server might ignore a condition that it cannot parse. No.
- **Try bare after any 412.** On such a server the loser of a race would win. A test shows that.
- **Try bare once a GET shows that the refused condition held, and keep the form that worked.** Chosen. In a node this happens in the probe, which then checks that form with a race and a stale write.

## One write a second

Writes of one object start 1.1 s apart, counted from start to start. Counted from the answer it would be sure to keep the limit, but at a latency of
1.2 s a default lease would lapse, and it does not otherwise. The wait comes before an attempt's timeout begins. GCS through S3's protocol cannot be told by its URL, so a
429 turns spacing on too, but only for 30 s: some servers send 429 when overloaded, and a short lease would then lapse for good. Behind the proxy, `status` now finds nothing wrong.

The probe's racers do not wait for each other. Behind a proxy that counted lost races as writes too, a test of 11 s took 53 s, so a start on GCS may be slow.

## Versions of leases

A lease leaves 86,400 old versions a day on a bucket that keeps them.

- **Rename the lease from time to time.** That spreads the versions and removes none, and a takeover would have to revoke a moving name.
- **Delete the last version after each renewal.** It needs one more right and one more request a second, and `object_store` cannot.
- **A lifecycle rule, and a warning at the start.** Chosen. On MinIO with `cluster/` excluded from versioning, a lease had one version, against one for each renewal.
- **No start on such a bucket, until a flag says that the rule exists.** [Built](alternatives/refuse-versioned.patch), tried on a mock, and not kept. A node cannot see the rule, so the flag proves nothing.
  Whoever turns versioning on is often not who runs the nodes, and the next node to restart would then stay down, although old versions lose nothing. GCS would escape the check anyway.
