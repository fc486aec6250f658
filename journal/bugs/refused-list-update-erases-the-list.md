# A refused `update` had already erased its list

t2-12, and lead 5 of the report on state, of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** A job caught the refusal of an element of 9 MB, and its list was empty.

**Cause.** Sizes were checked row by row, after the clear.

**Fix.** A call checks all its rows before it writes any, in both APIs, and for `addAll` and `putAll` too.

**Test.** `anUpdateWithAnElementThatIsTooLargeLeavesTheListAsItWas`, `aPutAllWithAValueThatIsTooLargeWritesNothing`.

**Cost.** None.
