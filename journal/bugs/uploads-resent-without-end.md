# Large inputs made a host resend without end

**Found by** a model checking histories of requests.

**How it showed.** Eight batches of 15 MB through one box, for processes on one other, took the host past 2.5 GiB in seconds.

**Cause.** A link drops packets once 64 MiB wait for it. The lane reported each drop as a broken link, and each time the gateway sent all its pending inputs again. Its window counted inputs, and not bytes.

**Fix.** A gateway has at most 16 MiB of inputs on their way to one box, and an overflow brings no resend. What a link still drops is found by the timeout of 1 s.

**Test.** `Uploads.WaitInTheGatewayWhileTheLinkIsFull`. No test covers the lane's part.
