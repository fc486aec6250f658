# A dead node was not taken over while storage was very slow

Found by a test of the heartbeats to striped storage, in virtual time. It needs neither. Fixed.

**How it showed.** With the default lease of 4 s and a second or more for every request, a dead node's tasks had no primary 120 s later. At 0.8 s a request the takeover took 13 s.

**Cause.** The planner lists the leases and then reads them, so its listings are two requests apart. It took any gap of over half a lease for an outage, and started to time every silence again.

**Fix.** Such a gap is no outage if four requests would fill it, at the speed of the faster of the two listings around it. With the default lease, nothing changes while a listing takes up to 500 ms.

- Only the attempt that was answered is timed, so storage that fails on and off does not pass for slow.
- The faster listing counts, since an outage or a pause of the planner may have held up the other.
- A listing that takes over half a lease is still an outage. No lease can run at that speed, so a takeover would gain nothing.
- A gap still adds at most a quarter of a lease to a silence. So a revocation needs five listings in a row that find no renewal, and the planner's own lease is late after three.

To leave the time of the planner's reads out of the gap would have been simpler, but would hide an outage or a pause that falls within them, also on fast storage.

**Test.** `a_death_is_noticed_while_each_request_takes_a_second_and_a_half` and `so_is_the_death_of_the_planner_and_the_watchers`. `slow_storage_revokes_nobody_even_after_an_outage_or_a_pause_of_all` guards against harm.
On three real nodes with `tidemark s3 --latency 1400ms..1600ms`, a killed node was still a member after 70 s, and is now removed in 22 s. A healthy cluster there kept its members through stops of storage and of all its nodes.

**Cost.** No request and no format. The takeover is still slow on such storage: about 16 s at a second a request, and 23 s at 1.5 s, in virtual time.
A live node that fails to renew for as long, while the planner does renew, is now revoked, as it is on fast storage.
