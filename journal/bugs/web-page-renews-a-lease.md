# A proxy's page renewed a lease

t3-15 of c591417b. Found by an independent tester (a model).

**How it showed.** A node that got a page for every request went on answering readers with old rows, after the others had taken over.

**Cause.** As in [operate-2](web-page-confirms-an-upload.md).

**Fix.** The same rule.

**Test.** `a_proxys_page_confirms_no_upload_and_no_swap`.

**Cost.** None of its own.
