# With an operator's etcd, a host could crash or hang as it started

**Found by** a model testing the operator's procedures. It took an etcd that answered before the host had read its history file.

**Cause.** The first reading was asked for in a constructor, and ran a turn of the control plane while that was still being built.

**Fix.** Reading begins when the plane starts.

**Test.** `OperatorsEtcd.IsNotReadBeforeTheStart`.
