# A value state of a list could not gain or lose a TTL

f2-7. Found by an independent tester (a model). Fixed.

**How it showed.** The restore was refused as incompatible, as on RocksDB.

**Cause.** Flink's check takes any serializer of a list or a map for that of such a state, and looks for the TTL in its elements.

**Fix.** When a value state gains or loses a TTL, the two serializers are compared without it.

**Test.** `aValueThatIsAListGainsAndLosesATtl`.

**Cost.** None.
