# Keys from a source that fails

**The decision.** One background task for each bucket fetches its credentials, and requests use the last that it got.
We do not judge whether those have expired: the provider does.

## The problem

`object_store` caches keys until they have 300 s left, or 240 s on GCS. From then on each request fetches new ones first,
under a lock, and fails if that fails. So a test from outside stopped all storage by failing the metadata service, with keys
that were good for five more minutes. Lease renewals failed with the rest. Only keys from an AWS profile, for which we
have code of our own, were refreshed in the background, and the documents said so of all.

Two relatives came to light in reading. Long ranges have a store of their own, which fetched its own keys at its
first use, perhaps hours after the start. And a profile's command that hung was waited for without end, so its keys were never renewed.

## The options

Only the last was built.

- **Fetch keys ourselves,** to know when they expire. That is a dozen sources on three providers, none of which we can test for real.
- **Fall back on the old keys when a fetch fails.** A source that hangs would still hold every request up.
- **Ask `object_store`'s own source from a task, every 2 s (chosen).** It answers from its cache until the keys are due, so that
  costs nothing. One wrapper serves all sources, and the profiles now use it too.

The wrapper cannot see the expiry. Keys that have expired are sent all the same and refused, which looks to the
node like any other outage. The log has said for minutes by then that the refresh fails.

## What is not covered

A web identity token needs HTTPS, and the ECS endpoint has a fixed address, so no test fails those two. Neither does one fail
Azure's other sources, or Google's. They go through the same wrapper.
