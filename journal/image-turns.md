# Why did two survivors collapse, and what should leave memory first?

**The decision.** Where the working sets do not all fit, whole images take turns in memory. [The tree's page](../crates/tree/README.md#turns) has the rules.
