# Two refusals of `rebuild` each advised the other

Found by a tester of the Rust client. Fixed.

**How it showed.** A store with a corrupt manifest had one record far ahead of the clock, and one slightly ahead. Without a ceiling, `rebuild` asked for one. With one, it asked for a rebuild without.

**Cause.** A corrupt manifest cannot tell that its log was never compacted. The way out, `--max-timestamp-ahead`, was in neither message.

**Fix.** The second message names it.

**Test.** None, since only the message has changed. The tester ran the way out.

**Cost.** None.
