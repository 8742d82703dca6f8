/* The state of one shard: the map's plan for it, each box's copy, and what the world has been told. */

#ifndef BOXES
#define BOXES 3
#endif
#ifndef CHANGES
#define CHANGES 2 /* Of the members. At most 3, so that a set of entries fits a byte. */
#endif
#ifndef INPUTS
#define INPUTS 1 /* Entries besides the one that opens each epoch. At most one in an epoch. */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 2 /* Restarts with an empty or old disk, since three members were last complete. */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0 /* Besides those that joiners and recoverers install. */
#endif
#ifndef MOST_MEMBERS
#define MOST_MEMBERS 3 /* 4 allows moves. */
#endif

/*
 * An entry is one bit. After c changes, bit 2c opens the epoch and bit 2c + 1 is its input, so bits sort as positions
 * do. A log is a set of entries, and an entry's index is its rank in the set. A set of boxes is a set of bits too.
 */
#define ENTRIES (2 * CHANGES + 2)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COVERS(whole, part) (((part) & ~(whole)) == 0)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6) + HAS(s, 7))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define FIRST_ENTRY 1

mtype = { outsider, primary, backup, joiner, recoverer, rebuilt };

typedef Copy {
    /* In memory. */
    mtype role = outsider;
    byte epoch;     /* Of the last map that the box adopted. */
    byte members;   /* In that map. Kept by the primary only, like `opening`. */
    byte opening;   /* The entry that opens its epoch. */
    byte log;       /* Empty until a joiner has heard a commit point. */
    byte committed; /* An index, like `matched`. */
    byte matched;
    byte unsynced;
    /* On disk. Abandoned branches stay in the journal. */
    byte journal;
    byte snapshot;  /* The log whose effects it holds. */
}
Copy box[BOXES];

/* The map. A box is a keeper from when it leaves until three members are complete. */
byte epoch = 1;
bool recovering;
byte leader;
byte members = 7;
byte complete = 7;
byte keepers;

byte history[ENTRIES]; /* The log that ends in each entry: what the links between entries spell out. */
byte revealed = FIRST_ENTRY;

byte changes, inputs, bad_disks, snapshots;

/* Scratch, alive within one d_step. */
hidden byte i, j, last, part, reach, quorum, point, other;

#define DURABLE(b) COUNT(box[b].log & ~box[b].unsynced)

inline find_last(set) {
    last = 0;
    for (i : 0 .. ENTRIES - 1) { last = (HAS(set, i) -> (i) : last) };
}

/* part = the first `length` entries of the log. */
inline find_prefix(entries, length) {
    part = 0;
    for (i : 0 .. ENTRIES - 1) { part = (COUNT(part) < (length) -> part | ((entries) & BIT(i)) : part) };
}

/* reach = the entries that these disks can splice a log to: replication/chain.cpp. part = all that they name. */
inline find_reach(disks) {
    reach = 0;
    part = 0;
    for (j : 0 .. BOXES - 1) {
        if
        :: HAS(disks, j) -> reach = reach | box[j].snapshot; part = part | box[j].journal | box[j].snapshot
        :: else
        fi
    }
    for (i : 0 .. ENTRIES - 1) {
        reach = (HAS(part, i) && COVERS(reach | BIT(i), history[i]) -> reach | BIT(i) : reach)
    }
}
