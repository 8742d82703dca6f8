# A token for one consumer listed another producer's processes

- **Found by** a model testing the gateway.
- **How it showed.** With `--consumer` and `--messages`, `GET /v1/producers/head-end` gave the name and the count of inputs of each process.
- **Cause.** Narrow tokens were a list of exceptions by path, and all of `/v1/producers/*` was one. Frames had checks of their own.
- **Fix.** Each route and each frame names the object that it touches, and `require_access` alone decides. The listing touches processes. A sender may still ask for its next number at one process that it names.
- **Tests.** `Rights.OnEveryRoute` and `Rights.OnEveryFrame`. They and `RightsTable.HasARowForEveryRoute` fail if a route or a frame has no row.
