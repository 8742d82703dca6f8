# A module that was deployed before `tandem upgrade` barred the way back

- **Found by** a model testing the operator's tools.
- **How it showed.** The boxes had rolled from 0.5.1 to 0.6.0, and a TypeScript module was deployed. When they went back, shards stopped.
- **Cause.** A box judges a module's interface by its own program, and not by the cluster's protocol.
- **Fix.** None was made, since it cannot arise in this release: that rolls only from 0.6.0, whose `abi::sizes` are the same. Boxes went back to 0.6.0 under a TypeScript module of this release, and all processes served.
  The release that next enlarges `abi::sizes` must refuse such a module until `tandem upgrade`.
- **Test.** None can fail today.
