# Calls of reflection take a busy node past `--memory` now and then
Found by CI on a loaded machine. Fixed.

**How it showed.** `unread_replies_of_reflection_keep_a_node_within_its_memory` failed once: "reflection took the node to 128 MiB".
With ten copies at once on a loaded machine, 80 runs peaked at 75 to 123 MiB.

**Cause.** An evicted connection stops counting toward the limit on buffers at once, but keeps its memory until its thread has run its calls.
Meanwhile a connection on another thread could take the whole limit again. The rule against that, in `Buffer::resize`, missed these calls twice:
it is for growth of over 256 KiB, and a call is charged 253; and it waits until the process is out of memory, while the replies are allocated only after the charge.

**Fix.** A call of reflection is charged with `ConnectionHandle::reserve`. That evicts its own connection if the buffers, with those of evicted
connections, are over their limit by half. The same 80 runs peak at 65 to 75 MiB.

**Test.** `evicted_connections_that_are_not_freed_yet_bound_what_others_reserve`, in `connection_limiter.rs`. Without the rule its calls hold 610 MiB, where the limit is 32.

**Cost.** While a flood's evicted connections are not freed yet, an honest caller that begins a call of reflection loses its connection too.
Other calls are charged as before.
