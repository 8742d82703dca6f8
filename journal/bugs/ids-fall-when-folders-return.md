# Plain ids fell when the later data folders were put back

- **Found by** a model testing the operator's tools.
- **How it showed.** A cluster was started from old copies by mistake, and gave a device one command. With its own folders back, the device took none of five.
- **Cause.** The start from copies made the ids jump. The original folders had their own stamps, so their ids did not.
- **Fix.** A folder also loses its stamp if it has been renamed since anything in it changed, which its two times show.
- **Cost.** Changing the owner or the mode of every data folder during a blackout counts too, and gives readers `reset`.
- **Where it ends.** A box cannot see that a folder above its own was renamed, or that another disk was mounted.
- **Test.** `FolderStamp.IsLostByAFolderThatWasSetAsideAndPutBack`.
