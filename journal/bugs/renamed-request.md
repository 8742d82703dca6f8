# A payment was made, and its process was told that it was not

**Found by** a model following other testers' leads.

**How it showed.** A deploy renamed a request's struct while a call waited for its service. The service paid, and the process got `Undelivered`.

**Cause.** An answer is read as the running module declares it for that request, and the deploy's check passed over open calls.

**Fix.** The gateway refuses a module that no longer declares a request, unless `--drop` names it or its reply. Trying only the open calls would be too little, since the running module goes on calling until the switch.
The first version also refused to drop a service that the operator had removed, whose calls are no longer made.

**Cost.** Such a rename needs `--drop`, or both declarations, even when no call is open.

**Test.** `Precautions.ARequestStaysDeclaredWhileACallMayBeOpen`.
