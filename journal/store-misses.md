# Which store misses its caches

**Each node reports the 16 stores whose reads waited for the most GETs in the last 5 s, at most 3 of one job.**
`status` names them in its warning about a job's slow reads, and `/metrics` has them as a gauge.

## The problem

Hits and misses were counted for each job. `status` could say that a job's reads wait for object storage, but not
for which store. The cure depends on that: a store that is scanned, or has large values, wants other treatment than
one whose working set has outgrown memory.

## The options

- **A counter for each store.** The usual way in Prometheus, and exact over any span. But a node's series must not
  grow with its stores, and a test holds it to that.
- **Counters for the first 50 stores,** as for jobs. Bounded, but the store that misses need not be among them.
- **A gauge for the worst few.** Chosen. A warm node has no such series, and a cold one at most 16. The limit for
  each job keeps one job with many cold stores from hiding the others.

A tree counts its own GETs, which costs one addition on a path that takes tens of milliseconds. Hits stay counted for
each job, so there is no hit rate for a store: the job's rate says that something is wrong, and the list says where.

## What it cannot do

The gauge covers the 5 s before a scrape, so it can miss a short burst that `job_misses` counts. And as stores take
turns in the list, Prometheus sees more than 16 series over time.
