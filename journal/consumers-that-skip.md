# A consumer's stream opens past the acknowledgement

**Problem.** A second reader jumped from record 324 to 3,001 after a split, and a reader that resumed after record 2 got 6. Neither was told. The cause was one: the gateway took each shard's *first* word on what it
no longer kept for the place where the stream began. A child's first word comes in mid-stream, and a resumed stream begins at the reader's id.

| Option (reasoned) | Verdict |
|---|---|
| A child inherits its parent's first word | Cures the split alone |
| Answer 409 to an id behind the acknowledgement | Old clients would hear it. But the manual allows such an id, and a browser would ask again for ever |
| **When it opens, the stream moves to the furthest acknowledgement of any shard, and says `gap` if that passes the reader** | Chosen. From then on one rule judges every answer, and nothing is kept for each shard but the consumer's birth |

Looking for others of the kind found two.

- A backup did not hold the acknowledgement, so a restored cluster could not know that a reader was behind it. It now does.
- A reader that had had no record had no id, so after a change of box it started at the latest acknowledgement again. A stream now sends its starting position as an id.

The binary protocol tells of a gap with the frame `Missed`, which released clients already ignore. A new frame would have made them drop the connection.
