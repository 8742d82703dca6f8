# A cluster took the map of its former self from a restored etcd

- **Found by** a model testing an operator's etcd.
- **How it showed.** A cluster began again on purpose, was restored, and ran. Its etcd then returned from a backup of the former cluster. At the next change three boxes took that map.
  A confirmed token was gone, a former admin token worked, and two running boxes stayed down.
- **Cause.** Both clusters have the same keys in etcd, and only a lower version counted as a restore. A swap that lost handed the stored map on, and nothing compared its `origin`.
- **Fix.** A map of another origin is foreign, whatever its version. A box that reads the same higher version twice fetches that map, and if it is foreign counts etcd as empty. The boxes then found it anew.
- **Rejected.** Telling only by the swap that loses is too little. Only the coordinator would know, and a founding needs every box to agree that etcd is of no use.
  A foreign map of the very same version is not noticed. The next swap replaces it with this cluster's, which is what a founding would do.
- **Tests.** `OperatorsEtcd.MayReturnWithTheLaterMapOfAFormerCluster` and `MapOfAnotherOrigin.IsForeignWhateverItsVersion`.
