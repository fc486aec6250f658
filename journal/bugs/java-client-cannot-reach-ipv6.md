# The Java client cannot reach an IPv6 address

Bug `streams-12`. Fixed.

**How it showed.** Every call to a node that advertised `[::1]:7400` failed with `Could not find a NameResolverProvider`.

**Cause.** The address was put into the path of a `dns:///` URI, which cannot have brackets.

**Fix.** Brackets, and the percent sign of a zone, are escaped.

**Test.** `ConnectionTest.aPrimaryIsReachedAtAnIpv6Address`.

**Cost.** None.
