# A longer lease does not keep nodes serving on slow storage

known-38 of c591417b. Found by the review of c591417b, by reading.

**How it showed.** An earlier check saw it with striped storage, when each PUT took over 3 s.

**Cause.** An attempt had a fixed time.

**Fix.** It was fixed already: the time of an attempt grows with the lease, in `Config::lease_storage`.

**Test.** `a_lease_of_20_s_runs_while_each_request_takes_five`

**Cost.** None.
