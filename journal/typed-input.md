# Flags and files as people type and save them

**The problem.** `--lease 1M` was a month, and once that node had died no other could join. `--nodes "a:7400, b:7400"` worked until the first node
was down. `TIDEMARK_LOG=warning` emptied the log. `~/cache` and `None` became folders in the working directory. A byte order mark made a token,
a certificate or a Kafka property fail with a cause that could not be seen. Each flag had taken its library's parser as it came.

| where to read them | against it |
| --- | --- |
| A parser named on each flag. | The next flag forgets it. |
| **By type:** at the start, each flag that is a path, a size or a switch gets that type's parser. | It is not seen where the flag is declared. Times and addresses still name theirs: a time has several, and an address is a plain string. |

The crate `input` has what a Rust job needs too. Files go through one call of `encoding_rs`, which takes UTF-16 by its byte order mark, as PowerShell's `>` writes it.

| a doubtful value | choice | why |
| --- | --- | --- |
| `1M` | refused | Read as minutes, it would cut a retention of `3M` that was meant as months. |
| `--cache-size 500` | refused below 1 MiB | A warning is missed. To refuse every bare number would break scripts that compute bytes. |
| `--lease 1h` | refused above 5 minutes | Nothing can shorten the lease of a dead node. `reset-placement` takes any length, for older nodes. |
| `--cache-dir off`, `$HOME/x` | refused | Each would make a folder of that name. `./` before it says that this is meant. |
| A Kafka property in quotes, or set twice | refused | librdkafka would take the quotes as part of a password. We took the first of two values, where Java takes the last. |
| A byte that is not UTF-8 | refused only in a value | In a comment it does no harm. |

We expected only the misspelt level to silence the log. A misspelt target, as in `tidemrak=debug`, did so too, so every filter now starts from `warn`.
