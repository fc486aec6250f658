# A listing ended early with no error

operate-12 of c591417b. Found by the review of c591417b.

**How it showed.** A page of a listing was a 200 with other XML. `scan`, `snapshot create` and `backup` succeeded with half of a job.

**Cause.** `object_store` gives every field of a listing a default, and looks at neither its root nor `IsTruncated`.

**Fix.** A page must say that it is the last, or give a token, or have a listing's root. See [the rule](web-page-confirms-an-upload.md).

**Test.** `a_proxys_page_ends_no_listing`.

**Cost.** Each page is searched once more.
