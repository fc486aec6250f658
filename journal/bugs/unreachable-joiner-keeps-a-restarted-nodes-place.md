# A node that nobody reached kept a restarted node's place

f5-3, caused by a fix to c591417b. Found by an independent tester (a model).

**How it showed.** It joined while another was stopping. That came back without its slots, and 8 of 12 tasks had no standby.

**Cause.** The joiner's address replaced that of the absence. On c591417b that took a join after the stop, and [a fix](early-replacement-inherits-nothing.md) widened the window.

**Fix.** A place is free while the member at its address cannot take it up, so the node inherits it back.

**Test.** `a_node_gets_its_place_back_from_a_joiner_that_nobody_reaches`.

**Cost.** A node that joins in the second after another has come back may take that one's place.
