# One answer with a wrong encoding made the next, sound one unreadable

- **Found by** a model testing [the decoding of answers](compressed-answer-is-unreadable.md).
- **How it showed.** A 503 claimed to be gzip and was not. The receipt that followed was gzip, and the process got `Undelivered` for a payment that was made.
- **Cause.** After an answer that could not be decoded, the next was taken as it came, in case the service's header was always wrong.
- **Fix.** An answer that only asks for a repeat no longer has that effect. And one that is taken as it comes, but is no JSON, is once more asked for and decoded.
- **Test.** `ServiceAnswers.ThatAreCompressedAreDecodedThoughAnEarlierOneCouldNotBe`.
