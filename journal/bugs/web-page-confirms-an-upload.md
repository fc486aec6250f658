# A proxy's page was taken for a confirmed upload

operate-2 of c591417b. Found by the review of c591417b.

**How it showed.** One PUT got a 200 with an HTML page and an ETag. The durable offset rose, the log was trimmed, and 1,000 rows were lost. A swap of a manifest or a lease was believed in the same way.

**Cause.** Any answer with an ETag counted as storage's own.

**Fix.** `storage/cloud/operation.rs` says what storage answers to each kind of request. A write has no body. An answer in text, JSON or XML needs a header of the provider. A failed condition counts only if the request had one. Anything else is no answer, so the write may have landed, and is sent again.

**Test.** `a_proxys_page_confirms_no_upload_and_no_swap`, `a_proxys_page_confirms_no_delete`.

**Cost.** A server that answers a PUT with a body looks like an outage. An empty, untyped 200 with an ETag still counts: nothing tells that from storage's own. The first try refused moto, whose only header of its own begins with `x-amzn-`.
