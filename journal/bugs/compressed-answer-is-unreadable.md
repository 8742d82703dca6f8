# A service's compressed answer was reported as undelivered

- **Found by** a model that tried the faults which other systems' users have reported.
- **How it showed.** A service answered with gzip, which HTTP allows if the request is silent. It had taken the payment, and the process got `Undelivered`.
- **Cause.** The request had no `Accept-Encoding`, and libcurl then decodes nothing.
- **Fix.** The request asks for `identity`, and libcurl decodes whatever comes all the same. An answer that cannot be decoded is asked for again and taken as it comes, since a header such as `Content-Encoding: UTF-8` did no harm before.
- **Test.** `ServiceAnswers.*`.
