# The test of a slow primary began before its standby could answer

It has no id. Found by CI, on a busy machine.

**How it showed.** `readsLeaveAPrimaryThatIsMuchSlowerAndReturnWhenItRecovers` counted 102 to 127 reads at the slow primary, where it allows 99. So it did with the nodes of 3e935fd2.

**Cause.** The test's. It slowed the primary down as soon as the route named a standby, which then refused reads as behind or cold for some seconds. Those refusals count against a standby, so reads rightly stayed on the primary.

**Fix.** The test first waits until the standby answers a read. That was not enough: at a load of 96 it counted 106.
In the runs that we traced, most of the counted reads had been sent to both nodes, as they are when one is silent for 10 ms. So the limit now counts only reads that went to the primary alone, which is looser.
To make up for that, the test also demands a whole round in which the primary gets no read. A client that never leaves a slow primary fails on that demand, and not on the limit.

**Test.** That test.

**Cost.** None.
