# One 409 from a bucket ended a backup

**Found by** a model testing buckets.

**How it showed.** A proxy answered one PUT with 409, and the backup failed.

**Cause.** S3 answers 409 to requests that overlap, and the list of passing errors lacked it. It also lacked the 400s for a body that was damaged on its way.

**Fix.** Both are repeated.

**Test.** `BucketRequest.IsMadeAgainUnlessItIsRefusedAndNoOddAnswerPassesForAnEmptyPlace`.
