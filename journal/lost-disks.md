# When every founder loses its disk

## The problem

Five empty disks cannot tell a first start from a second, so the boxes founded a new, empty cluster and called it healthy.
At first that seemed harmless where no added box was left, as there was nothing to save. But disks only look empty when they
fail to mount or `--data` is wrong, and clients were then acknowledged by a second history. The knowledge must come from
outside the data folder, and the first start must stay `tandem init` and `tandem host`.

## Options (all reasoned)

| Option | Verdict |
|---|---|
| A separate command for the first start | Sound, but every cluster would pay with a step, and scripts would run it every time |
| A date in the configuration, after which an empty start needs a command | Stops a cluster that is first started a week after `tandem init` |
| The host edits its configuration | Lost whenever the operator copies that file again, as after `box add` |
| A mark beside the configuration | Chosen. Rejected at first because that folder may be read-only; the user's state folder now stands in |
| `box add` lists the new box in every configuration, and a founder that knows of one never starts empty | Chosen. Certain, if the operator copies the files |
| Listen for 0.75 s first, and take any added box that calls as proof | Chosen, for when they did not. It delays a new cluster's first start by as much |
| Draw an origin at the first founding, and ignore boxes with another | Chosen, for when all that fails. Added boxes' disks are spared, and founders that meet one stop serving |

## The mark

It is named after the cluster's id, so one left by an earlier cluster means nothing. A host writes it after its first map is
synced, or a crash between the two would bar the first start, and before it acts on that map. A founding needs every box's
answer, so one mark on any founder is enough. Tests on real hosts take every disk away, see 503s, bring one back and find the
state, and then begin again on purpose.

## Limits

- Founders that are all rebuilt from the files that `init` wrote are, bit for bit, a new cluster. Nothing can tell them apart.
- A host that can write to neither place warns and runs without a mark, since refusing would stop clusters that run today.
