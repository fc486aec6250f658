# After a scale-in, a POJO's subclass was read with the wrong fields

t2-5, and lead 2 of the report on c591417b's state. Found by an independent tester (a model). Fixed.

**How it showed.** Only the second subtask had met the subclass, which then lost a field. All 102 rows had a wrong amount.

**Cause.** Serializers were compared by `equals`, which leaves subclasses out.

**Fix.** They are compared by their snapshots' bytes.

**Test.** `aSubclassThatOnlyOneSubtaskHasMetKeepsItsFieldsOverAScaleIn`.

**Cost.** A scale-in rewrites the rows of subtasks that have met other subclasses than the first.
