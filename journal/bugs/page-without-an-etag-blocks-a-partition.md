# One odd answer to a GET blocked a partition for good

t1-2 of c591417b. Found by an independent tester (a model).

**How it showed.** A gateway answered one GET with 200, JSON and no ETag. For a fence, every later flush waited. For a manifest, the task ended with `Corrupt`.

**Cause.** The page was taken for the object, and no swap can be made without an ETag.

**Fix.** A read needs an ETag, and a header of the provider if its type is that of a page. See [the rule](web-page-confirms-an-upload.md).

**Test.** `a_proxys_page_is_no_object`.

**Cost.** An object that was copied in by hand with the type `text/html` cannot be read.
