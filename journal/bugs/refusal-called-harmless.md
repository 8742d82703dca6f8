# A process was told that a call had no effect, and a call named 0 paid twice

- **Found by** a model that built prepaid metering from the manual.
- **How it showed.** A service took 24 s, and answered Tandem's second attempt with 409, as the IETF's draft says. The handler got `mayHaveTakenEffect: false`, and the customer was disconnected. In another run, refund number 0 was asked twice and paid twice.
- **Causes.** A refusal was judged by the last answer alone. And a key of 0 silently meant that the call had no name.
- **Fix.** A 409 to a repeated attempt is asked again for about 15 s, so the handler usually gets the true answer, also in a module that was built earlier. Any refusal that follows another attempt, a restore or a recovery says that the call may have taken effect. So does a redirection: a model testing clients showed that a service which books and then answers 303 left its crew unreleased. From protocol 12 on, `ask` throws if the key is the number 0.
- **A wrong guess** was that the shard knows of every attempt. The same model showed that libcurl repeats a request by itself when a kept connection breaks. A refusal of such a repeat now counts as a failed attempt (`Services.ThatDropAKeptConnection*`).
- **A model testing this fix** found two more ways. A paused box handed in the refusal of the first attempt while another box was making the second, so the shard now doubts a refusal too (`CallKeys.ARefusalIsDoubted*`). And a 0 inside a struct still left the call unnamed.
- **Cost.** A true 409 that follows a failed attempt comes up to 15 s late. Two minutes was tried first, and held up a job whose service answers every repeat with 409. After a restore, no refusal is called certain again: the new cluster may have wrong credentials, and get 401 for a call that the old one had made. A program that leaves a numeric key at 0 now parks.

| Not chosen | Why |
|---|---|
| Begin the text with "the service succeeded", which built modules already treat as a possible effect | Handlers take that for a success, so a 503 and then a 402 would count as paid |
| Let 0 be a name | A program that never fills the field would have all its payments taken for one |
| Throw for an empty text too | The manual promises that such calls are counted, and no first invoice is named by nothing |

**Tests.** `ServiceAsks.ThatAreRefusedAfterAnUnansweredAttemptMayHaveTakenEffect`, `Services.ThatAnswerAnOverlapWith409AreAskedUntilTheyHaveTheFirstAnswer`, `CallKeys.TheNumberZeroIsTakenNeitherForANameNorForNone`.
