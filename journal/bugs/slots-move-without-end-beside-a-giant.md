# Slots move without end beside one very heavy slot

Found while trying to break `collapse-3`. Open.

**How it shows.** In the plan's model, three members have 288 slots, of which one has 200 times the load of any other. A member with over 110 is throttled. About 380 slots move in every ten minutes, for an hour.
Five other shapes of load came to rest. It was not tried on real nodes.

**Cause.** Not traced. It appears that balancing by load takes the light slots off the giant's member until the others are throttled, and that relieving those brings them back. Without the
relief that `collapse-3` added, 260 to 330 move, so the bug is older than that fix, which makes it somewhat worse.

**What is left to try.** Nothing has been tried. The planner could remember at how many slots a member was throttled, and give it no more for the sake of load.

**Test.** `slots_come_to_rest_beside_one_giant_although_more_of_them_would_throttle_a_member` is expected to fail.
