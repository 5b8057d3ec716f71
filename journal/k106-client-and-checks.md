# K106: names that a URL changes, and valid responses that failed a check

**Found by** models that tested the API and storage.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `set_muted(".", false)` sent a purge request, and a lookup of `"web\n"` answered for `web` | A URL drops dot segments, tabs and line ends | The client refuses such a name with the agent's status 400 | `name_that_a_url_would_change_reaches_no_other_endpoint` |
| `get_top` for the permitted 60 s timed out | Only the command line added the duration to the timeout | The client does, for surveys too | `sample_may_last_as_long_as_the_timeout` |
| An HTTP check unrouted an instance that sent over 100 headers, or a folded one | hyper's defaults | Only the 64 KiB of the head limit it | `response_with_many_or_folded_headers_passes` |

Each test fails without its fix. **Cost.** A check reserves 1 MiB of address space while it parses a response.

**Open.** An agent does not start on a read-only data directory, since it cannot open its lock file for writing. No fix was tried.
