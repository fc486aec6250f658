# A sound file that was put back with a type could not be read

f1-6, caused by a fix to c591417b. Found by an independent tester (a model).

**How it showed.** On the S3 stand-in, a file that `curl` had put back looked like an outage, and the error quoted letters of its rows.

**Cause.** [The fix for pages](page-without-an-etag-blocks-a-partition.md) took any typed answer without a header of the provider for a page. The stand-in sent no such header.

**Fix.** Only text, JSON and XML need one, and the stand-in sends one as S3 does. The body of a read that succeeded is never quoted.

**Test.** `an_object_that_a_tool_has_put_back_with_a_type_is_read`.

**Cost.** None.
