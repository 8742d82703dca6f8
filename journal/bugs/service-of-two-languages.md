# A module did not build if a service's message belonged to both languages

- **Found by** a model testing clients and services.
- **How it showed.** `tandem build --with` said that the module's description is damaged, if a service's request or reply was also a message of the other language.
- **Cause.** Such a message has a type in each language, and the description lists one of them. A service's remarks could name the other.
- **Fix.** Once all messages are listed, each service's remarks are made to name the listed type. A service that both languages declare alike is described once.

**Test.** "a service's request and reply may be messages of both languages" in `tests/typescript/languages.test.ts`.
