# Build time

**`--release` has thin LTO, 16 codegen units and no debug information. The former settings are the profile `optimized`,
for production and for every benchmark. The lab and Kafka are features of the binary, on by default.**

## The problem

The README's first command built for over five minutes on 32 cores. `cargo build --timings` showed why: of 434 s, the
last 255 were the binary's own step, in which fat LTO with one codegen unit keeps one core busy.

## The options

Cold builds of the default features on 32 cores, one run each, with the crates already downloaded. Other work shared
the machine, so the wall times compare only roughly.

| profile | wall, s | CPU, s | the last step, s | load average, before and after |
| --- | --- | --- | --- | --- |
| fat LTO, one unit, line tables (now `optimized`) | 434 | 1,280 | 255 | 59, not noted |
| **thin LTO** | 123 | 1,375 | 38 | 14, 50 |
| thin LTO, and OpenSSL unoptimized | 86 | 1,373 | 34 | 12, 28 |
| no LTO across crates | 181 | 1,353 | 45 | 35, 111 |

The work is about the same in all four. What changed is how much of it runs side by side. Leaving LTO out saves under
2% of the CPU, so thin LTO stays.

Two chains of about equal length lead to the last step. One is OpenSSL and then librdkafka, which cannot start
before it. The other is aws-lc, rustls, `object_store` and our own crates. In both runs with thin LTO, librdkafka was
done over 10 s before the last step could begin.

On an idle machine of 32 cores, `cargo build --release` from empty then took 77 s at `ce2f080`.

## Wrong guesses

The vendored OpenSSL looked like the culprit. Building it unoptimized saved no CPU that could be measured, and it is not
on the critical path, so that was dropped. It stays vendored: a build needs no system library, and TLS and SASL to Kafka
are as they were.

How much slower a `--release` binary runs than an `optimized` one was not measured.
