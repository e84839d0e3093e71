# Two failures of the gateway still reached GDAL

**Found by** a tester (a model), as leads from the code. Scripts confirmed both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `gdal_translate` wrote 487,856 wrong values of 2 million, and exited with 0 | Only the first MiB of a response [waited](154-gateway-errors.md#gdal). A later loss reset the connection | Every read of a response to GDAL waits | `gdal_reads_reset_response_as_zeros.py` |
| A connection got 403 for good, which GDAL takes for an absent file | The check of the client's user needs a socket, and its error was cached as the answer | Only an answer is cached. A lack of descriptors or memory is a 503, for which GDAL waits | `gateway_refuses_own_user_without_descriptors.py` |

The first script passed at first, because its lost bytes began within the first MiB of a request.
