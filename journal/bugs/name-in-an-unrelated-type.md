# A call's name still got another key if its new type was no conversion of the old

- **Found by** a model testing [the first fix](deploy-changes-a-named-calls-key.md).
- **How it showed.** One invoice was paid twice after its name went from an integer to a floating number or back, became a union, or moved to a second request while the first stayed.
- **Cause.** Whether the earlier type could hold a name was left to a deploy's conversion, which knows none of those changes. And only a renamed request inherited the list of earlier types.
- **Fix.** `name_as` also takes a value out of optionals and variants and puts it into them, and converts a number that both kinds hold exactly.
  A new request inherits from a request of its service that has its very type of name, or else from all. Always inheriting from all would have changed the keys of the former.
- **Before `tandem upgrade`** shards must give the keys of 0.6.0, so the gateway refuses such a deploy. At first it let a second request pass, since most are for other calls. It now goes by the same forerunners as a shard does.
- **Cost.** A service's new request with a new type of name waits for the upgrade. A box that still runs 0.6.0 refuses nothing.
- **Test.** `CallKeys.ANameKeepsItsKeyWhenADeployChangesItsType`, `RetypedNames.*`.
