# Hopping windows lacked a quarter of their counts after a restore and `stop --drain`

flink-13 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** The counts added up to 45,000 of 60,000.

**Cause.** That of [state-13](async-sql-windows-go-missing.md). The restore left the cache cold, and no watermark followed the last to fire the late timers.

**Fix.** The same.

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose last part follows a restore.

**Cost.** The same.
