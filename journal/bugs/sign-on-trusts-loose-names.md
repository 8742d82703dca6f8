# Sign-on trusted names that are not unique, or that a person can choose

- **Found by** two models, one of which ran a real Keycloak.

| How it showed | Cause | Fix |
|---|---|---|
| A member of `/canteen/admins` became an admin | The manual said to turn full paths off, and Keycloak's names are unique only among siblings | The manual gives roles to full paths. Tandem cannot see the difference in a token, so an operator who followed the old advice must change the mapper |
| With `--name-claim email`, an unverified address named the caller | Only the default looked at `email_verified` | Such a token gets 401 |
| The default name was one that people can often edit | It was `preferred_username` | A new setting uses `sub`. One that is replaced keeps its claim, so no running cluster renames its people |
| A provider whose keys have no id replaced its key, and the first true token got a final 401 | Only an unknown id made the box wait for the provider | A token with no id waits too (`SignOn.TheFirstTokenOfANewKeyNeedsNoId`) |
| Another team added a scope `groups` to the realm, and every sign-in failed within 20 s | The scope followed `scopes_supported`, which is the realm's and not the client's | The scope can only shrink after the provider is first set |

- **Cost.** Names are opaque unless the operator chooses a claim. A realm that has such a scope from the start still needs `--scope`.

**Tests.** `SignOn.NamesNobodyByWhatTheyCouldHaveMadeUp`, `Scopes.OneThatTheProviderAddsLaterIsNotAskedFor`.
