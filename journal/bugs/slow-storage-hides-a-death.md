# A dead node is not taken over while storage is very slow

Found by a test of the heartbeats to striped storage, in virtual time. It needs neither. Open.

**How it showed.** With the default lease of 4 s and a second or more for every request, a dead node's tasks had no primary 120 s later. At 0.8 s a request the takeover took 13 s.

**Cause,** by reading. The planner lists the leases and then reads them, so its listings are two requests apart. It takes a gap of over half a lease for an outage, and starts to time every silence again.

**Fix.** None was tried. The rule keeps an outage or a pause from looking like deaths, in every cluster. A fix could leave the time of the planner's own reads out of the gap.
Until then, set `--lease` to over four times the time of a request.

**Test.** `a_death_is_noticed_while_each_request_takes_a_second_and_a_half` is expected to fail.
