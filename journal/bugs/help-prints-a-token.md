# `--help` printed a token that was given in place of its path

f5-5 of c591417b. Found by an independent tester (a model).

**How it showed.** So did errors, for a token from elsewhere with `-`, `_` or `/`.

**Cause.** Help shows the values of variables, and [the test for a secret](secrets-reach-errors.md) wanted 32 letters and digits in a row.

**Fix.** Help shows no value. A long path with no dot and no existing folder is not quoted either.

**Test.** `a_secret_in_the_wrong_place_is_not_quoted`.

**Cost.** Help no longer shows what a variable is set to.
